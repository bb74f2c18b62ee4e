# `migrate` failed at one broken connection

**Found by** an independent, model-run test of the clients.

**Symptom.** Behind a proxy that reset connections, 47 of 519 commands failed before they had sent their request.

**Cause.** The command asked the source for the VM's epoch only once.

**Fix.** It repeats that read for 2 s.

**Cost.** `migrate` takes 2 s longer to report a source whose port is closed.

**Test.** `test_migrate_repeats_a_lookup_whose_connection_broke` in `tests/e2e/test_client_retries.py`.
