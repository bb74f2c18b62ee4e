# The etcd client used files that the host had rejected

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a key that did not match its certificate, a host logged that it kept the earlier one, and then never reconnected to etcd. An invalid `directory.key_file` made the start wait for ever.

**Cause.** The etcd client read the files itself, and adopted any that were readable.

**Fix.** It uses the host's store. If `[directory]` names other files, they have a store of their own, which adopts a file that it shares with `[tls]` only once the host has. Such a certificate may be of a CA that the host does not know, so its chain is required only if the one that it replaces had one.

**Cost.** To move a separate certificate to a CA that is not in `directory.ca_file`, add that CA or restart the host.

**Test.** `test_etcd_client_keeps_the_credentials_that_the_host_keeps` and `test_own_certificate_for_etcd_is_validated_and_has_its_expiry_reported` in `tests/e2e/test_credential_validation.py`.
