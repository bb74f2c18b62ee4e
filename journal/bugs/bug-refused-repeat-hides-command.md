# A refused repeat made a recorded command fail definitely

**Found by** an independent, model-run test of the clients.

**Symptom.** The certificate expired between two copies of `drain --detach` or `uncordon_hosts`. The command failed as if it had never been sent, and
then took effect.

**Cause.** The last copy's error alone decided the result.

**Fix.** Each client notes, in its one function for calls to any host, whether a copy of the command may have run. After that, an error that cannot be
the recorded result is reported as unknown. So is the refusal of a poll of a recorded drain.

**Cost.** Such a command reports an unknown result even if its earlier copy met a closed port.

**Test.** `test_refused_repeat_of_a_command_gives_an_unknown_result` and `test_refused_poll_of_a_recorded_drain_gives_an_unknown_result` in
`tests/e2e/test_client_retries.py`.
