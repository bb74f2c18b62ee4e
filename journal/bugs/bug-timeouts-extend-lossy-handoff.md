# Earlier timeouts let a handoff over a lossy link exceed 200 ms

- **Found by** a rerun of the case that had shown [the first bug of this kind](bug-final-progress-extends-handoff.md).
- **Symptom.** At 7% loss between source and destination, a healthy peer's send waited up to 368 ms.
- **Cause.** [The fix for slow paths](bug-unread-queues-never-move.md) doubled the least wait after each timeout, whatever had caused it.
- **Fix.** Only a FINAL above its budget gets that time.
- **Cost.** A FINAL within its budget that rounds cannot shrink then had to arrive within 100 ms, which [kept VMs from moving over slow links](bug-small-final-never-arrives.md).
- **Test.** `HandoffTimeoutTest.EarlierTimeoutsDoNotExtendTheDeadlineOfAFinalWithinItsBudget`.
