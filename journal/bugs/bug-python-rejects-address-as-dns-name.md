# The Python client rejects a certificate that hosts and the CLI accept

- **Found by** an independent, model-run test of clients.
- **Symptom.** After a renewal with `DNS:127.0.0.1` in place of `IP:127.0.0.1`, the CLI worked and the Python client could not reach the host.
- **Cause.** The handshake that reads a server's role used the `ssl` module's address check, which is stricter than gRPC's.
- **Fix.** That handshake matches the address by gRPC's rules, so all clients accept the certificates that they accepted in 0.5.0.
- **Test.** `test_python_sends_requests_only_to_a_host[address_as_dns_name]` and `test_python_matches_addresses_as_grpc_does`.
