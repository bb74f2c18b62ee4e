# A paused drain slowed a VM's readers after it resumed

- **Found by** an independent, model-run test of [the fix for reading clients](bug-reading-clients-never-converge.md).
- **Symptom.** After a drain had been paused for 30 s within a round, the `read_grant` calls of 64 clients waited for seconds.
- **Cause.** The round's duration included the pause, and one round set the limit on reads. A destination that stalled had the same effect.
- **Fix.** The limit and its lifetime follow the fastest of the last three rounds with many sessions.
- **Cost.** Over a slow link, the limit starts two rounds later.
- **Test.** `ManyStreamsTest.RoundThatStallsSlowsNoReader`.
