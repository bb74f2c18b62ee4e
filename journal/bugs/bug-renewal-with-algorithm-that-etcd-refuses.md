# A host loaded a renewal that etcd cannot use

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A renewed certificate was signed with SHA-224, or had a compressed EC point. The host loaded it, and lost the directory at its next
  connection.
- **Cause.** The host judged etcd's answer with OpenSSL, which accepts more forms than Go.
- **Fix.** The validation for etcd accepts only the signatures and keys that Go knows, in the chain and its issuer. A first version checked only digests and EC points,
  and a second independent test got past it with RSA-PSS and brainpool issuers.
- **Test.** `test_unusable_certificate_is_refused_on_reload_and_at_start` in `tests/e2e/test_credential_validation.py`.
