# After a full disk, a change had no valid audit line

**Found by** an independent, model-run test of the clients.

**Symptom.** The disk filled in the middle of a line. Once space was freed, the next change's line was joined to the fragment.

**Cause.** A failed write left its part in the file.

**Fix.** A failed write is truncated away. If the file still ends inside a line, as after a power failure, the next write starts with a newline.

**Cost.** One more `open` and a read of one byte for each line.

**Test.** `test_failed_write_leaves_no_partial_line` and `test_line_is_not_appended_to_the_fragment_of_another` in `tests/e2e/test_audit_failures.py`.
