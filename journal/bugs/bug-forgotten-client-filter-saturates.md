# Open: the filter of forgotten clients saturates

- **Found by** reading. A later test showed it in the simulator.
- **Symptom.** Once a VM has expired 16,384 clients whose only call had an effect, by calculation 56% of new clients get `outcome_unknown` with `is_session_forgotten` for call 1, which does not run.
  Clients expire only from a full table, and not after `END_SESSION`. The CLI and the Python client are unaffected, since their call 1 is a `GET_PORT` whose reply they ignore.
- **Cause.** [The Bloom filter](../answers-under-test.md#call-1-of-a-forgotten-client) has 4 KiB, and is never cleared.
- **Not fixed.** Clearing it would let a repeated call run twice, and a larger one only fills later. No fix was attempted.
- **Test.** `NewClientsAreTakenForForgottenOnes` is expected to fail.
