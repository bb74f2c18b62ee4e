# A destination that froze for 15 ms at the cut lost the whole copy

- **Found by** model-run benchmarks on a machine with stolen CPU time, where up to 250 attempts of a drain aborted.
- **Cause.** The source [gave up a silent destination](../handoff-timeout.md) after 10 ms and two round trips, whatever the abort would waste.
- **Fix.** The source waits a further tenth of the time since the copy began, up to 50 ms. After a copy of 0.5 s, a freeze of 60 ms is harmless. The limit of 100 ms stays.
- **Cost.** When a destination dies at the cut of a long copy, the guest and its peers wait up to 50 ms longer: about 70 ms on a local network.
- **Not fixed.** After a copy of a few milliseconds, a freeze of 20 ms still aborts the attempt. Until it continues, a frozen host sends what a dead one does: nothing.
  So no source can both give up a dead host within 15 ms, as `SourceAbortsSoonAfterADestinationOnAFastLinkDies` requires, and keep an attempt through a freeze of 20 ms.
  No send waits over 200 ms in either case, and the retry of such a copy costs less than the wait would.
- **Test.** `HandoffTimeoutTest.LongCopySurvivesADestinationThatIsFrozenAtTheCut` and `LongCopyToADeadDestinationEndsWithinTheBound`. `DestinationThatIsFrozenBrieflyAtTheCutLosesTheAttempt` is expected to fail.
