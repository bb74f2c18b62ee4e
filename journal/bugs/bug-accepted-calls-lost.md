# Calls that returned CUTOVER_OK never took effect

**Found by** an independent, model-run test of native guests.

**How it showed.** A guest that never waited lost 614 of 7,168 writes. One whose peer had notified it 7,000 times lost its only write.
Reading the code showed that a crash dropped the queued calls too.

**Cause.** To bound its memory, the daemon executed no call while it held events that did not fit the guest's queue. An exited guest never
made room.

**Fix.** The daemon executes calls until that backlog has 4 MiB, and then still those that are already queued. The SDK reads its events
before it returns from a call if the daemon reports a backlog. Each side stores before it loads, so either the daemon sees the call or the
guest sees the report. The events of a guest that has ended are discarded, and its calls are executed however it ended.

**Cost.** Up to 4 MiB of events for a guest that reads none, plus the results of the calls in flight. An image of version 0.5
[can leave more](bug-old-image-calls-held.md).

**Test.** `test_calls_take_effect_while_the_guest_reads_no_event` and `test_calls_take_effect_after_a_crash` in
`tests/e2e/test_native_calls.py`.
