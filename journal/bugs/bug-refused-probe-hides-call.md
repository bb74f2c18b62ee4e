# Python took a probe's refusal for the call's

**Found by** an independent, model-run test of the clients.

**Symptom.** The certificate expired while a guest call or `migrate_vm` waited. The client raised a definite `UNAUTHENTICATED`. The guest call had
run, so its repeat ran twice, and the VM moved after the error.

**Cause.** Both waits poll `FindLocalVm`, and its error left the wait as if the call itself had been refused.

**Fix.** A probe never raises. A guest call searches for its VM again, and is `UNKNOWN` if that is refused. `migrate_vm` goes on waiting for the
source's answer. In both clients, only a host's own answer to a stream's first message shows that nothing ran.

**Cost.** None.

**Test.** `test_refused_probe_does_not_hide_a_started_guest_call` and `test_refused_probe_is_not_the_result_of_migrate_vm` in
`tests/e2e/test_client_retries.py`.
