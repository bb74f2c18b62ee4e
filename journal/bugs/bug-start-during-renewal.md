# A command or host that started during a renewal failed

**Found by** an independent, model-run test of the clients.

**Symptom.** A command that started while `certificate issue` renewed its directory exited with 2 and "key values mismatch". A starting host exited too.

**Cause.** A renewal replaces one file at a time, and `install` also leaves each missing or empty for a moment. A process read them once at its start.

**Fix.** While a file is missing or malformed, or the key does not match, `LoadCredentials` and the Python client read the files again for up to 5 s.
They do not wait if no file has changed in the last 5 s. A lock would not have covered renewals by other programs.

**Cost.** The error for a file that was broken just before the start comes up to 5 s later.

**Test.** `test_program_starts_during_a_renewal` in `tests/e2e/test_start_during_renewal.py`.
