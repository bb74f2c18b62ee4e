# A repaired link kept its extended deadline

- **Found by** an independent, model-run test of [the fix for slow links](bug-small-final-never-arrives.md), which caused it.
- **Symptom.** After three aborts at 1.5 Mbit/s, a repair and 30 s, one pause of the destination held a healthy peer's send for 302 ms.
- **Cause.** Only a further handoff reset the count of slow ones.
- **Fix.** The count also ends if the next attempt's copy starts over 20 s after the last seal.
- **Cost.** Attempts that are further apart get no extension. Within those 20 s, a repair followed by a fault of the destination can still exceed 200
  ms.
- **Later** [a measurement in each attempt](../handoff-timeout.md#one-deadline-from-finals-size) replaced the count. Before that, a further test showed that a drain of four such VMs at 2 Mbit/s spaces their attempts that far, so none moves, as before the fix for slow links. A measurement for each destination, not for each VM, was not tried.
- **Test.** `SlowLinkTest.DeadlineOverARepairedLinkIsNotExtended` and `SlowLinkRetryTest`.
