# The expiry metric ignored the certificate for etcd

**Found by** an independent, model-run review of the code.

**Symptom.** With a `directory.certificate_file` that expired in 3 days, the metric showed 365, so no alert would have fired.

**Cause.** Nothing parsed that file.

**Fix.** The metric is the earlier of the two expiries, and the file is reloaded each second as the host's own is.

**Cost.** None.

**Test.** `test_own_certificate_for_etcd_is_validated_and_has_its_expiry_reported` in `tests/e2e/test_credential_validation.py`.
