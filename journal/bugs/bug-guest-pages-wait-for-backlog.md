# A pre-copy never ended while peers kept a small backlog

- **Found by** a sweep of simulated peers that write at 0.6 to 0.9 of an uplink.
- **Symptom.** At 0.8 of 2.5 Gbit/s, with a round trip of 5 ms, an attempt ran 2,800 rounds in 40 s. It throttled nobody, and never cut.
- **Cause.** The peers' backlog stayed at 3 MB, which FINAL could carry, so they were not slowed. The guest's 160 KB of dirty pages were too many for FINAL, but waited because the backlog was larger.
  A pause would have ended that, but rounds of 14 ms counted as long, and long rounds were left to the guest's throttle.
- **Fix.** The guest's pages wait only for a backlog that something will reduce. Rounds that are long because of such accesses count toward a pause. The first change alone left a guest with a small hot set
  to converge by chance, in 4 to 7 s; with both it takes 1.6 to 1.8 s.
- **Cost.** The cut has a FINAL of 3 MB, and those peers then stall for about 320 ms, since their own link has little room to catch up.
- **Test.** `GuestsPagesDoNotWaitForABacklogThatNothingReduces` in `src/testbed/simulator/write_heavy_test.cc`.
