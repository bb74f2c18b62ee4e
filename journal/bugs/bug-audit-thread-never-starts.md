# After a shortage of threads, a host refused every change for good

**Found by** an independent, model-run review of the code.

**Symptom.** A host that served 4,096 audited calls at its limit of tasks then answered each change with "the audit log is 8192 lines behind", also without the limit.

**Cause.** The audit thread started with the first line, and only a further line retried a failed start. A full queue takes no further line.

**Fix.** The thread starts with the daemon.

**Cost.** One idle thread on a host that is never asked for a change.

**Test.** `test_audit_log_needs_no_new_thread` in `tests/e2e/test_resource_limits.py`.
