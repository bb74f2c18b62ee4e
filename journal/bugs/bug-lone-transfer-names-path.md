# Open: a transfer that is alone names the wrong bottleneck

- **Found by** a developer, [in the simulator](../send-latency.md#the-bottleneck).
- **Symptom.** The status says `path` when the bottleneck is the source's link.
- **Cause.** One path's probes cannot show where its queue is.
- **Not fixed.** No fix was attempted.
- **Test.** `LoneAttemptTakesItsSourcesLinkForThePath` is expected to fail.
