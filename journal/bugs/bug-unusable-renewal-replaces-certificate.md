# A renewal that nobody accepts replaced a good certificate

**Found by** an independent, model-run test of the clients.

**Symptom.** After a renewal without the host's address, or without `serverAuth`, the host logged "reloaded certificate", and no new client could reach its API.

**Cause.** Four places each checked a part. The store checked the chain, the start checked the address, the transport ran a test handshake, and the etcd client checked nothing. A reload ran only the first before it published the files.

**Fix.** A `CredentialStore` has one validator, which runs before any user sees the files. A host's (`host_credentials.cc`) checks the chain, the identity, the address, a handshake with itself, and what etcd requires. The start and each reload use it.

**Cost.** Up to two handshakes in memory for each change of the files, and each second while they stay invalid. None runs on the host loop.

**Test.** `test_unusable_certificate_is_refused_on_reload_and_at_start` in `tests/e2e/test_credential_validation.py`.
