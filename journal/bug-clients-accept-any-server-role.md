# Clients took any certificate of the CA for a host's

**Found by** an independent, model-run test of the clients.

**Symptom.** Both clients sent requests to a server with the identity `cutover://guest/web`, and reported its replies as the cluster's.

**Cause.** They relied on gRPC's check of the chain and the address, and the deployment guide gave every role `serverAuth`.

**Fix.** The C++ client checks the role in the handshake, through the callback of gRPC's C API. The guide gives `serverAuth` only to hosts and etcd.

**Still open in Python.** grpcio 1.51 has no such callback, and shows the server's certificate neither to a channel nor to a call's credentials. A check on a second connection, with the `ssl` module,
would say nothing about the server at the end of gRPC's own, so it was not built.

**Cost.** One more parse of a certificate for each connection.

**Test.** `test_cli_sends_requests_only_to_a_host` and the expected failure `test_python_sends_requests_only_to_a_host` in `tests/e2e/test_credential_validation.py`.
