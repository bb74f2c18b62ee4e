# A guest's own send logs grew FINAL

- **Found by** an independent, model-run test of the pre-copy's fixes.
- **Symptom.** A guest that streamed writes to 32 peers was cut with 4 to 8 MB of send logs, and a quiet peer waited 460 to 700 ms.
- **Cause.** The throttle slows a guest's stores and not its calls, so FINAL's allowance grew to hold the logs.
- **Fix.** If the unexported logs exceed what FINAL can carry in time, each stream blocks at its share of that until the next export or
  acknowledgment, and the cut waits until all are within it. The limit is on unexported bytes and not on the log's size, so a stream toward a paused
  peer still proceeds. FINAL's chunks were also repeated while they still queued on a slow link, so a repeat now waits for the time that the last
  large state took for as many.
- **Cost.** Such a guest sends less in the last rounds.
- **Test.** `PeerThrottleTest.GuestsOwnWritesAreSlowedUntilItsLogsFitTheHandoff`.
