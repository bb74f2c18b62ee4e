# A throttled guest still outran a link of 10 Mbit/s

- **Found by** an independent, model-run test of the core.
- **Symptom.** A guest that rewrote 4 MiB had 14 aborts in a row, and its peers' sends waited up to 660 ms.
- **Cause.** The throttle stopped at 250 pages a second, which is the least rate of the pages themselves. No round shrank, so the guest was paused
  with megabytes left, and each pause that timed out let FINAL grow.
- **Fix.** The throttle goes down to 64 pages a second.
- **Cost.** On a link below 2 MiB/s, a busy guest is slowed further before it is paused.
- **Test.** `ConvergenceTest.ThrottleConvergesOnTheSlowestLinkWithoutAPause`.
