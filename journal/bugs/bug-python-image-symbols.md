# Python could not create a VM from a file with large symbols

**Found by** an independent, model-run test of the clients.

**Symptom.** For a 5 MB file with 0.8 MB of segments, `create_vm` raised `UNKNOWN`. The CLI ran the same file.

**Cause.** It sent the whole file, which exceeded the limit of a request.

**Fix.** It sends the first 4,000 KiB, as the CLI does.

**Cost.** None.

**Test.** `test_python_creates_a_vm_from_a_file_with_large_symbols` in `tests/e2e/test_client_retries.py`.
