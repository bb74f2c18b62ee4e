# One host's call limit failed commands and waiting calls

**Found by** independent, model-run stress and client tests.

**Symptom.** With one endpoint at its call limit, commands failed although other endpoints had room, and guest calls that had been admitted ended with
`outcome_unknown`. `watch_drain` ended too.

**Cause.** `RESOURCE_EXHAUSTED` counted as a final answer, also from the probes with which a waiting client checks where its VM is.

**Fix.** A call to any host passes over an overloaded endpoint, and fails only if all refuse. A client that has found its VM or started its drain
treats the refusal of a probe as silence.

**Cost.** None.

**Test.** `test_commands_pass_over_overloaded_endpoints`, `test_guest_call_waits_while_its_probes_meet_a_limit` and
`test_watch_drain_outlasts_overloaded_endpoints` in `tests/e2e/test_client_retries.py`.
