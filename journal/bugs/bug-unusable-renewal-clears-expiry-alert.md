# A renewal that the transport rejected cleared the expiry alert

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a renewal with an Ed25519 key, the metric showed the new expiry. Channels kept the old certificate, and failed when it expired.

**Cause.** The metric read the store, which had accepted what the transport then rejected.

**Fix.** See [the account of the validation](bug-unusable-renewal-replaces-certificate.md).

**Cost.** None.

**Test.** `test_unusable_certificate_is_refused_on_reload_and_at_start` in `tests/e2e/test_credential_validation.py`.
