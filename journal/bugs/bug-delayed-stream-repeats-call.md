# A delayed stream ran a call a second time

**Found by** an independent, model-run test of the clients.

**Symptom.** A proxy held the first message of a stream. The client repeated the write, wrote a newer value and exited, and 256 other clients came and
went. The held message then overwrote the newer value.

**Cause.** For a client that it had forgotten, the VM trusted `first_new_sequence`. That was true when the message was sent, and not when it arrived.

**Fix.** Once a VM may have forgotten a client, it challenges each stream that continues a session, and starts no call until the client answers. Only
a client that still reads the stream can. A longer memory would only have moved the limit. An older client cannot answer, so if it is forgotten, the
calls that open its stream get `outcome_unknown`.

**Cost.** One round trip for each new stream of a session, as after a move, on a VM that has had 256 clients. The API has three new fields.

**Test.** `test_delayed_stream_of_a_forgotten_client_runs_no_call` in `tests/e2e/test_dead_clients.py`, and
`DelayedStreamsOfAForgottenClientRunNoCall` in `src/testbed/simulator/guest_stream_test.cc`.

`CallGuest` has no round trip in which to ask, and has [its own fix](bug-delayed-unary-call-repeats.md).
