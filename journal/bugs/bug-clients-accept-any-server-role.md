# Clients took any certificate of the CA for a host's

**Found by** an independent, model-run test of the clients.

**Symptom.** Both clients sent requests to a server with the identity `cutover://guest/web`, and reported its replies as the cluster's.

**Cause.** They relied on gRPC's check of the chain and the address, and the deployment guide gave every role `serverAuth`.

**Fix.** The C++ client checks the role in the handshake, through the callback of gRPC's C API. The guide gives `serverAuth` only to hosts and etcd.

grpcio 1.51 has no such callback, and a check on a second connection alone says nothing about the server at the end of gRPC's own. But gRPC compares
`grpc.ssl_target_name_override` with every subject alternative name, also a URI. So Python reads the identity in a handshake of the `ssl` module, checks the role, and
makes gRPC require exactly that identity on each of its connections. Renewals keep the identity, and existing certificates need no change.

A model-run test found two regressions in that. Behind a round-robin proxy, the two connections never reached one host, so after a mismatch the client now connects again with the same
identity, up to 64 times. And gRPC sends the identity as the server name, at which hosts logged a warning; those before 0.6.0 still do.

**Cost.** One more parse of a certificate for each connection. In Python, one more TLS handshake for each channel, which lasts up to 75 s.

**Tests.** `test_cli_sends_requests_only_to_a_host`, `test_python_sends_requests_only_to_a_host` and `test_python_checks_the_role_on_each_connection` in
`tests/e2e/test_credential_validation.py`.
