# Python failed while `client.toml` was rewritten

**Found by** an independent, model-run test of the clients.

**Symptom.** A waiting call raised `FileNotFoundError` or `TOMLDecodeError`. A relative cluster directory did the same after `os.chdir`.

**Cause.** The client read the file again after each retryable error, and caught none of its errors.

**Fix.** It keeps the last valid endpoints, as the CLI does, and makes the directory absolute at the start.

**Cost.** None.

**Test.** `test_python_keeps_its_endpoints_while_client_toml_is_invalid` in `tests/e2e/test_client_retries.py`.
