# `vm console --json` corrupted characters that a read split

**Found by** an independent, model-run test of the clients.

**Symptom.** Valid UTF-8 became U+FFFD where a poll ended inside a character.

**Cause.** Each chunk was encoded alone.

**Fix.** An incomplete sequence waits for the next chunk. It is printed as U+FFFD only at the end of the output or before a gap.

**Cost.** None.

**Test.** `tests/e2e/test_console_text.py`.
