# A common name passed the check of a host's address

**Found by** an independent, model-run test of the clients.

**Symptom.** A host whose advertised name was only its certificate's common name started and received VMs, but no client could call it.

**Cause.** `X509_check_host` falls back to the common name unless there is a DNS name. gRPC does so only if there is no alternative name of any type, and the identity is one.

**Fix.** The check ignores the subject, and partial wildcards, which gRPC also refuses.

**Cost.** Such a host exits with 2.

**Test.** `test_unusable_certificate_is_refused_on_reload_and_at_start` in `tests/e2e/test_credential_validation.py`.
