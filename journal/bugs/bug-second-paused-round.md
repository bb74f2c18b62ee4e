# A guest stayed paused for a round that could gain nothing

- **Found by** a change of the simulator's random draws, after which `SlowSourceTest` took 305 ms against its limit of 300. Other seeds took up to 399.
- **Symptom.** Behind 60 ms of jitter, a guest was paused for two rounds of 72 ms before its seal. It was shown only in the simulator.
- **Cause.** The peers' writes of the first paused round filled over half of FINAL's budget, so another followed. On a long path the peers write as much again meanwhile.
- **Fix.** After a paused round of over 5 ms, a remainder that fits the budget is cut at once. That seed now takes 326 ms.
- **Cost.** FINAL can then carry its whole budget in place of half.
- **Test.** `ConvergenceTest.LongPausedRoundIsNotRepeatedForPeerWritesThatFinalHolds`.
- **Not fixed.** Under that jitter [a few seeds still exceed 300 ms](bug-handoff-repeats-follow-jitter.md). With 20 ms of jitter, 2 of 18 seeds exceed their limit of 140 ms, with 177 and 197.
  Those waits were in the drain's first half second and outside the slow source's own switchovers, so I suspect the first page rate, which is twice that link's.
