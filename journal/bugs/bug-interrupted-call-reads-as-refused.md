# `migrate` reported a refusal, and the VM then moved

- **Found by** an independent, model-run test of the clients.
- **Symptom.** The last step of a CA's replacement landed during a `migrate`. The CLI printed `"moved": false`, Python raised `FAILED_PRECONDITION`,
  and the VM then moved.
- **Cause.** The host ended the running call with `UNAVAILABLE` and the trailer that marks an answer. The clients take that for "not started", so they
  sent the command again and reported the refusal of the copy. A reply that the host could not buffer ended the same way.
- **Fix.** An error that the server produces after the handler may have run has no such trailer, so clients treat it as a broken connection.
- **Test.** `test_migrate_that_a_removed_ca_interrupts_is_not_reported_as_refused` in `tests/e2e/test_certificate_expiry.py`.
