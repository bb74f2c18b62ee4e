# A guest with a small working set never moved over a slow link

- **Found by** an independent, model-run test of the core.
- **Symptom.** A guest rewrote 120 pages, and the link carried 6 Mbit/s. Every attempt timed out in its handoff. With 256 pages the guest moved.
- **Cause.** Only rounds of 512 KiB showed the link's rate, so [the throttle's floor](bug-throttle-floor-above-slow-link.md) stayed above it. A remainder within FINAL's budget of 128 KiB was
  also cut at once, although it needs 170 ms on that link.
- **Fix.** A round of 64 KiB that takes 100 ms is a sample too. Once the guest is throttled or one of its handoffs has timed out, it is not cut while the last round shows that FINAL would take over 50 ms.
  Without that evidence a slow round may only have shared its link, and throttling would slow ordinary drains.
- **Cost.** A guest whose whole working set is within the budget loses one attempt on such a link.
- **Test.** `ConvergenceTest.ThrottleConvergesOnASlowLinkForASmallWorkingSet` and `WorkingSetWithinTheBudgetIsThrottledOnceItsHandoffHasTimedOut`.
