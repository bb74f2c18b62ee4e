# A burst that a ping had overtaken counted as heavy loss

- **Found by** running `BacklogOfAPauseEndsDespiteJitterAndLoss` for 100 seeds.
- **Symptom.** With jitter of 10 ms and no bottleneck, the link got a limit of 105 KB, and calls waited 228 ms. It was shown only in the simulator.
- **Cause.** The allowance for late bytes assumed an even rate. A ping can overtake a whole burst, and two such rounds within a second set a limit.
- **Fix.** A round of heavy loss is withdrawn if over half of its missing bytes arrive in the next.
- **Test.** `CongestionWindowTest.BurstThatAPingHasOvertakenIsNoLoss`.
- **Not fixed.** The simulator's test still fails for 7 of 300 seeds, against 8 before, with up to 364 ms. The four that I traced had no limit: their stream carried one log of 1 MiB
  [for each repair](../long-waits.md#a-streams-log).
