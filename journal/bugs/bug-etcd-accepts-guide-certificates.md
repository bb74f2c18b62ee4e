# etcd accepted the guide's reader and guest certificates

**Found by** an independent, model-run test of the guards.

**Symptom.** A reader or guest certificate from `issue_certificate` of the deployment guide could change and delete etcd's records.

**Cause.** The function lacked the critical `nsCertType` extension that `cutover certificate issue` adds, and that etcd refuses.

**Fix.** It adds the extension for every role but host, etcd and operator, and gives `serverAuth` only to hosts and etcd.

**Cost.** etcd accepts certificates that were issued earlier until they expire or their CA is replaced.

**Test.** `test_etcd_refuses_the_reader_and_guest_certificates_of_the_guide` in `tests/e2e/test_credential_validation.py`.
