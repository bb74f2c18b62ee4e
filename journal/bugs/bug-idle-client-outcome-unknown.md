# The new call of an idle client got `outcome_unknown`

**Found by** an independent, model-run test of the clients.

**Symptom.** A client was idle while its VM moved, and the VM forgot it 5 minutes later. Its next call got `outcome_unknown` and never ran.

**Cause.** The client sent the call to the old host first, and counted it as sent after the `UNAVAILABLE`. The owner then took it for a forgotten
client's repeat. A starting host, a refused connection and a stream that had ended unnoticed did the same.

**Fix.** After 30 s without a call, both clients first make a call that has no effect, as they do when a session starts. They send the user's calls
only after its reply, when the VM knows them again. To count a refused call as new would have needed a proof for each kind of error, which a dead host
cannot give, and a mistake would run a call twice. This way no call is renumbered once it has been sent, and hosts need no change.

**Cost.** One round trip for the first call after 30 s.

**Test.** `test_new_calls_of_a_forgotten_client_run_once` in `tests/e2e/test_idle_clients.py`.
