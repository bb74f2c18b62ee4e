# An operator's guest session could go unrecorded

**Found by** an independent, model-run test of the guards.

**Symptom.** A session that began while the audit file could not be written had no line, even after the file recovered. Nor had a stream that opened while the queue was full.

**Cause.** The session was marked as recorded before its line was written, and nothing repeated a failed write. A full queue skipped the line, and only a stream's first request is examined.

**Fix.** Lines of sessions and results that cannot be written are kept, and tried again each second. Sessions have room for 8,192 lines beyond the limit for changes.

**Cost.** With 16,384 lines waiting, a host refuses an operator's new session. A change that is refused because its first line failed has no result line.

**Test.** `test_guest_session_is_recorded_once_the_file_can_be_written` and `test_guest_session_is_recorded_although_the_queue_is_full` in `tests/e2e/test_audit_failures.py`.
