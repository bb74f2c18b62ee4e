# A failed allocation in OpenSSL ends a host

- **Found by** a model-run audit of the daemon's fatal checks.
- **Symptom.** With allocations made to fail, a new session, its buffers, a certificate's verification or a cookie aborted the process.
- **Cause.** Their results were in `CUTOVER_CHECK`, or were used unchecked.
- **Fix.** Each fails its handshake, record or call, which the other side repeats. A session that could not be allocated is never taken for plaintext. Session ids come from `getentropy`, which allocates nothing.
- **Limit.** gRPC aborts when its own allocation fails, and `operator new` throws. Only [the account's](../memory-account.md) headroom prevents those.
- **Test.** `AllocationFailureTest`. Run once with a shortage from each of a handshake's 3,217 (TLS) and 2,787 (DTLS) allocations on, it found no crash.
