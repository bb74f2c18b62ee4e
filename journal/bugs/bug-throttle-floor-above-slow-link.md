# A throttled guest still outran a link of 10 Mbit/s

- **Found by** an independent, model-run test of the core.
- **Symptom.** A guest that rewrote 4 MiB had 14 aborts in a row, and its peers' sends waited up to 660 ms.
- **Cause.** The throttle stopped at 250 pages a second, which is the least rate of the pages themselves. No round shrank, so the guest was paused
  with megabytes left, and each pause that timed out let FINAL grow.
- **Fix.** If the fastest of several large rounds shows a slow link, the throttle goes down to a quarter of its rate, and at least 64 pages a second.
  At first every link had that floor. A native guest then waited 16 ms for each page that it dirtied for a peer, and its sends took up to 226 ms after a fault in pre-copy.
- **Cost.** On a link below 4 MiB/s, a busy guest is slowed further before it is paused.
- **Test.** `ConvergenceTest.ThrottleConvergesOnTheSlowestLinkWithoutAPause`.
