# `vm console` stopped following a live guest

**Found by** an independent, model-run history check, in 1 of 31 runs of its restore schedule.

**Symptom.** Once the guest's host had been silent for 10 s, `vm console` exited with 1, as for a crashed guest, and printed no later line.
The Python client's `read_console` raised after its `timeout_seconds`.

**Cause.** Each read had the deadline of an ordinary command, and the loop that follows the output returned that read's error.

**Fix.** Once the VM is known to exist, both clients repeat a read that ends with a retryable error, without limit. The CLI says why it
waits on standard error, as `cutover guest` does. `--no-follow` keeps its deadline.

**Cost.** None.

**Test.** `tests/e2e/test_console_outage.py`.
