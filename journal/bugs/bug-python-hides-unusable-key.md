# The Python client did not name an unusable key

**Found by** an independent, model-run test of the clients.

**Symptom.** With a `client.key` that did not match `client.crt`, `open_guest` raised "no host answers as the owner" after its timeout.

**Cause.** The client reported files that it could not load as a failed connection, and the search for a VM's owner dropped each such error.

**Fix.** A call with such files raises `UNAUTHENTICATED` and names the file. The client first [waits for a renewal](bug-start-during-renewal.md), and
uses repaired files without a restart. A failed search now also says why it could not read the VM's record.

**Cost.** None.

**Test.** `test_clients_name_a_file_that_stays_unusable` and `test_python_says_why_it_finds_no_owner` in `tests/e2e/test_start_during_renewal.py`.
