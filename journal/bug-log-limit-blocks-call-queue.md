# The limit on unexported logs holds a native guest's whole call queue

- **Found by** an independent, model-run test of [the fix for a guest's own logs](bug-own-writes-grow-final.md).
- **Symptom.** While a guest that streamed writes to 32 peers moved over 100 Mbit/s, its notifications to a quiet peer waited 0.6 to 0.8 s. In 0.5.0 they waited 1.5 s, in the blackout.
- **Cause.** The limit is below the SDK's own, so the SDK accepts a call that the stream refuses. That call stays at the head of the guest's one queue until its stream is exported again.
- **Fix.** None yet. The SDK would have to learn the limit, or the daemon to set a blocked stream's calls aside.
- **Test.** `tests/e2e/test_native_slow_links.py`, which is expected to fail.
