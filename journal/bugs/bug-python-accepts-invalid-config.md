# Python accepted a client.toml that the CLI refuses

**Found by** an independent, model-run test of the clients.

**Symptom and cause.** Nothing checked the types or the keys. A string as `endpoints` became one endpoint for each letter, and `tls = ""` meant plaintext.

**Fix.** The client raises `INVALID_ARGUMENT` and names the values.

**Test.** `test_python_refuses_an_invalid_client_toml` in `tests/e2e/test_client_retries.py`.
