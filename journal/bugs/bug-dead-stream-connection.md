# Both clients waited for ever on a dead connection

**Found by** an independent, model-run test of the clients.

**Symptom.** A partition outlasted the host's TCP timeout. After it healed, a `take_pending` never returned, although it had cleared a notification.

**Cause.** A waiting client probes the VM's host. After 75 s the probes used a new connection and succeeded, while the stream stayed on the dead one.

**Fix.** A waiting call is repeated once its connection is no longer the one that the probes use, and a connection on which calls only time out is
replaced after 5 s. HTTP/2 pings from the client were not used: a host of 0.4.0 or 0.5.0 keeps gRPC's default policy, which closes a connection that
pings often.

The first version gave every call those 5 s. An independent, model-run test then showed that a call with 1 MiB never ended at 1 Mbit/s, since the probes queued behind its data.
A call now also gets the time for its data at 16 KB/s, and twice as long after each attempt (`test_slow_connection_is_not_taken_for_a_dead_one`).

**Cost.** A waiting call opens a new stream every 75 s.

**Test.** `test_cli_leaves_a_connection_that_died_silently` and its Python counterpart in `tests/e2e/test_dead_clients.py`.
