# An oversized FINAL had no deadline

- **Found** in [the fix for other FINALs](bug-final-progress-extends-handoff.md).
- **Symptom.** Over a path that delivered one chunk every 20 ms, a FINAL of 512 KiB kept its VM sealed for 748 ms.
- **Cause.** A FINAL that could not arrive within 100 ms counted its timeout from its latest progress.
- **Fix.** Its deadline is fixed at the seal: the usual timeout, two round trips, and twice the time that its size needs at the pages' rate, or at 16 MiB/s if that is lower.
  The last term doubles after each handoff of the VM that has timed out, so that the VM can move over any path. Silence still ends the handoff sooner.
- **Rejected.** Never sealing such a VM would keep its host from being drained.
- **Cost.** An attempt over a path that is much slower for state than for pages is aborted, and retried.
- **Test.** `HandoffTimeoutTest.ProgressOfAnOversizedFinalDoesNotExtendItsDeadline` and `OversizedFinalHasTheTimeThatItsSizeNeeds`.
