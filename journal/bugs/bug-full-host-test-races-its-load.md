# The test of a full host failed by chance

- **Found by** CI: `test_full_host_loses_nothing_at_each_limit_and_recovers[RLIMIT_DATA]` failed at `assert any(last_writes)`, and passed when run alone.
- **Cause.** The test was wrong. It started 16 writers, and at once 8,194 calls that wait for 3 s. A host with under 32 MiB left refuses a busy client's guest calls above 3 MiB, as its manual says,
  and `cutover guest` reports a refusal and goes on. Writers that connected after those calls had all 4,800 writes refused before the calls ended. The assertion only guards against a vacuous check of the written pages.
- **Evidence.** With each writer's start delayed by 0.3 or 0.7 s, version 0.6.0 failed 2 runs of 2. In the one that was examined, every reply was a refusal that named `RLIMIT_DATA`. With no delay and three copies on four cores, 6 runs passed, with 0 to 6
  writers wholly refused.
- **A wrong guess.** CPU load alone was expected to reproduce it. It slows the refused writers too, whose last writes then succeed.
- **Fix.** The first writer starts alone, and the test waits until one of its writes is in a send log. The other 15 race the load as before. No limit, count or timeout has changed, and the assertion is stricter: that writer must have an acknowledged write.
