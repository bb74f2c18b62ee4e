# `certificate issue` failed under an Ed25519 CA

- **Found by** an independent, model-run test of the clients.
- **Symptom.** The command exited with 2 and "invalid digest", although hosts and clients accept such a CA.
- **Cause.** It always signed with SHA-256, and Ed25519 takes no digest.
- **Fix.** It uses the default digest of the CA's key, which is SHA-256 for the other types.
- **Test.** `test_issue_signs_with_each_type_of_ca_key` in `tests/e2e/test_api_roles.py`.
