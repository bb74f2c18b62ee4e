# A dead client's `take_pending` consumed a notification

**Found by** an independent, model-run test of the clients.

**Symptom.** A client's machine lost power while it waited in `take_pending`. A notification that was acknowledged 60 s later never reached its
replacement.

**Cause.** The call cleared the pending bit when it ran, whether or not its reply arrived. The host learnt of a dead client only from a FIN or a
reset.

**Fix.** `UnconfirmedPorts` keeps each cleared port with its session, also across a move, until the client confirms the reply. Another client's
`take_pending` gets the ports once the stream is cancelled or 5 s have passed. They also become pending if the session ends or expires without that
confirmation. The guest's own close discards them.

A stream's next `take_pending` waits for that confirmation, so each silent client delays a notification only once.

Two other designs were dropped. Keepalive alone loses whatever is taken before it fires. Restoring the ports whenever a stream ends repeats a
notification at each migration, since the client then gets its stored reply too. Restoring only for another client means that a VM's only client never
sees a repeat.

**Cost.** A notification can reach two clients. A `CallGuest` client that draws a new id for each call and never sends `END_SESSION` confirms nothing,
so it sees its ports again every 5 s. A reply with ports costs one more message, and a session's exported form has three new fields, which an older
destination ignores.

**Test.** `test_silent_client_keeps_no_notification` and `test_python_guest_keeps_no_notification_that_it_did_not_yield` in
`tests/e2e/test_dead_clients.py`, and `ManyStreamsTest` in `src/testbed/simulator/guest_stream_test.cc`.
