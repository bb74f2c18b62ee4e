# A dead machine's streams were never freed

**Found by** an independent, model-run stress test.

**Symptom.** 1,024 streams of a machine that had lost power locked out its guest certificate for good.

**Cause.** The host sent nothing on an idle connection, so nothing could fail.

**Fix.** The host pings each connection that has calls every 10 s, and closes it 20 s after an unanswered ping. `TCP_USER_TIMEOUT` ends a write that
the client never acknowledges.

**Cost.** A client that is paused for 30 s reconnects.

**Test.** `test_host_closes_the_connection_of_a_silent_client` in `tests/e2e/test_dead_clients.py`.
