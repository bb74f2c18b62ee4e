# Valid requests are refused as larger than 4 MiB

- **Found by** an independent, model-run test of [the early refusal of oversized requests](bug-oversized-request-is-buffered-whole.md), which caused it. No release had it.
- **Symptom.** With 16 to 64 concurrent requests of 1 to 3 MiB on one connection, up to 1% got a definite `RESOURCE_EXHAUSTED` that named the limit. So did any call that was reading beside a request that was too large.
- **Cause.** The host compared a connection's input with the calls that the server's thread had accepted. gRPC also reads those that wait for that thread, without a bound.
- **Fix.** The comparison waits until the thread has accepted every call and seen every request that gRPC held (`AcceptBarrier`), and is dropped if one of them was the connection's.
  The refusal is definite only for a call that was the connection's only sender. Otherwise the calls end with `UNAVAILABLE` and no answer, so clients repeat them on a new connection.
- **Cost.** An oversized request that overlaps another one, or a stream, gets `UNAVAILABLE` too. Its refusal waits for the server's thread:
  on a busy machine, a request of 256 MiB raised the peak memory by up to 46 MiB in 50 tries, and by up to 47 MiB in 25 before.
- **Tests.** `tests/e2e/test_large_requests.py`.
