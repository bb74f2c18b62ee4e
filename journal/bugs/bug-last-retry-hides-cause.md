# The timeout of the last retry hid the cause of an error

**Found** in one run of `test_restore_host_lists.py` on an overloaded machine.

**How it showed.** Hosts answered for 10 s that the directory was recovering, and the CLI reported "no answer".

**Cause.** Its last round had about 50 ms left, and that timeout replaced the earlier result.

**Fix.** A round that times out keeps the error of the round before it. Both are retryable, so only the message changes.

**Test.** `test_cli_reports_an_answer_rather_than_the_timeout_of_its_repeat`.
