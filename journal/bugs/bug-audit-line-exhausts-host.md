# The audit line of an invalid request aborted a full host

**Found by** an independent, model-run test of the clients.

**Symptom.** An operator's `CreateVm` with a name of 4 MB of NUL bytes ended a host that had 64 MiB free, with all its VMs.

**Cause.** The request is recorded before it is validated. JSON spells such a byte with six, and the log keeps several copies of a line.

**Fix.** A line holds 64 printable characters of each string of the request, 4,096 entries of each list, and 1 KiB of the error. A shortened list sets `is_truncated`.

**Test.** `test_lines_of_large_invalid_requests_are_small` in `tests/e2e/test_audit_failures.py`.
