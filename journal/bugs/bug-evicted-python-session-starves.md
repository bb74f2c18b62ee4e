# An evicted Python session waits 10 to 25 s for each call

- **Found by** an independent, model-run test of [the eviction of connections](bug-small-clients-abort-full-host.md).
- **Symptom.** On a host with about 105 API connections and 300 other clients, each call of a Python session took 10 to 25 s, and each of `cutover guest` 2 s.
- **Cause.** The client dropped its channel at every timeout, and its search for the owner starts with a timeout of 0.1 s. So each retry went to the end of the host's backlog. A slow handshake had the same effect.
- **Fix.** A timeout leaves a channel alone until it is 5 s old. `cutover` also tolerates 5 s of silence.
- **Cost.** A connection that dies without a reset in its first 5 s is replaced up to 5 s later. Both clients still start again if a connection waits for much more than 5 s.
- **Result.** Most calls take 2 to 5 s in that test. On an overloaded machine a few took 8 to 10 s, for a reason that was not traced.
- **Test.** `test_python_keeps_a_connection_that_waits_in_a_backlog`.
