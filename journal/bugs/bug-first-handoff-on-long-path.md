# A handoff on a new, long path timed out before one round trip

- **Found by** an independent, model-run test of the core.
- **Symptom.** Between two hosts 200 ms apart with no recent traffic, the first attempts copied the whole VM and were aborted before READY could
  arrive.
- **Cause.** Each sample of the round trip is capped at twice the current timeout, so the first read as 20 ms, and an attempt adds only about three.
  The pre-copy's many queue probes did not count.
- **Fix.** The least round trip of the queue probes is a lower bound of the estimate. A pause cannot raise a minimum, so the cap on samples stays.
- **Test.** `HandoffTimeoutTest.FirstHandoffOnALongPathWaitsForItsRoundTrip`.
