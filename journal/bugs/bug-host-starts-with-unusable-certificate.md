# A host became ready with a certificate that fails every handshake

**Found by** an independent, model-run test of the clients.

**Symptom.** A host with an Ed25519 or P-521 key was listed as `ready`, and no other host could open a session to it.

**Cause.** The transport only logged a failed test handshake if it had no earlier certificate.

**Fix.** See [the account of the validation](bug-unusable-renewal-replaces-certificate.md).

**Cost.** Such a host exits with 2.

**Test.** `test_unusable_certificate_is_refused_on_reload_and_at_start` in `tests/e2e/test_credential_validation.py`.
