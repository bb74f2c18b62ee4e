# Each round exported a paused reader's results again

- **Found by** an independent, model-run test of the pre-copy's fixes.
- **Symptom.** A VM that kept notifying 32 readers on a paused host took 85 s, 1,349 rounds and 1.8 GB to move.
- **Cause.** Any change to a stream exported all of its cached results, so the [backlog that the cut waits for](bug-send-logs-in-one-state.md) never
  ended.
- **Fix.** A stream's record says that its results are unchanged. Toward an older destination, which does not read that, results do not count as a
  backlog.
- **Cost.** One more capability in ACCEPT.
- **Test.** `PeerThrottleTest.ResultsOfPausedReadersLeaveOnlyOnce`.
