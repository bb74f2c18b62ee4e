# A gRPC client misses the reset of its connection

- **Found by** repeating `test_full_host_limits.py` under load: one of 300 calls waited until its deadline. It showed after [reads were throttled](bug-call-burst-aborts-host.md), in about one round of 20 with 60 large calls.
- **Symptom.** The client's channel stayed ready, although `ss` listed its socket on neither side.
- **Cause.** A short host resets a connection, often just after it has sent a window update. If both arrive before the client reads, edge-triggered epoll reports them once. gRPC reads the data, and stops because
  `TCP_INQ` is 0. Linux makes that 1 after a FIN, but not after a reset. A client with nothing to write then never looks at the socket again.
- **Fix.** The host sends a FIN before the reset.
- **Cost.** None. A FIN that waits behind unsent data is discarded by the reset, so the race remains for a client that is also slow to read.
  No host can close it, since TCP sends a FIN only after the data before it. It does not hang `cutover` or the Python client, whose calls have a deadline or probe their connection:
  `test_dead_clients.py` shows that both leave a connection that gives no signal at all.
- **Test.** `ClientThatReadsItsLastDataAfterAResetIsToldToReadAgain`.
