# Jitter stretched each step of a handoff

- **Found by** an independent, model-run review of loosened tests: `SlowSourceTest` allowed 305 ms where it had allowed 300.
- **Symptom.** Behind a source that delays each packet by up to 60 ms, sends waited up to 414 ms. 8 of 36 simulated drains exceeded 300 ms.
- **Cause.** READY, RELEASE and RESUMED were repeated after one and a half round trips, there 50 to 100 ms. So each step took its one packet's whole delay. The same timer kept the gated
  destination from asking the directory, which it is meant to do after 10 ms.
- **Fix.** Those three are repeated after at most 10 ms, and then back off. The longest wait of the 36 drains is now 305 ms, and 2 exceed 300. `SlowSourceTest` has its first limit again.
- **Cost.** On a path of over 5 ms, a handoff has a few more small packets. Above 10 ms, `settled` is written at once, and not in a batch.
- **Not fixed.** A call that the guest makes as it pauses waits for a paused round, FINAL, RELEASE and its own packet. A state has several chunks, so it takes nearly the longest delay:
  four delays are 240 ms, before any queue. Without the paused round FINAL would have no bound, and three delays would still be 180 ms. P5 needs a round trip below 30 ms.
- **Test.** `SlowSourceTest.PagesYieldToChannels`. `SwitchoverExceedsTheLatencyBound` is expected to fail.
