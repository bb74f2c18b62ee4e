# Each acknowledged chunk of FINAL restarted the handoff's deadline

- **Found by** an independent, model-run test of the core.
- **Symptom.** At 7% loss between source and destination, about one attempt in 20 held a healthy peer's send for over 200 ms.
- **Cause.** The limit of 100 ms counted from the latest progress, so the sealed time had no bound.
- **Fix.** The deadline counts from the seal. A FINAL that is too large to meet it gets [a later one](bug-oversized-final-has-no-deadline.md).
- **Cost.** Over a lossy link more attempts are aborted, and then retried.
- **Test.** `HandoffTimeoutTest.ProgressOfFinalDoesNotExtendTheDeadline`.
