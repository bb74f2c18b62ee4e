# The test of a forged dirty log failed by chance

- **Found by** CI, and in 1 of 48 further runs. The guest that forges its dirty log moved intact and still ran, where the test expects a crash. Version 0.6.0 passed 36 of 36.
- **Cause.** The test was wrong. A guest is crashed only when it bypasses a limit on its dirty rate. In the failed run the cut had a paused round of 4 ms: the [predictive rule](../convergence.md) can
  fit 4 MiB of mostly zero pages into one, and then sets no limit.
- **Fix.** That guest has 256 MiB. Every assertion stays, and 127 runs of 127 passed.
