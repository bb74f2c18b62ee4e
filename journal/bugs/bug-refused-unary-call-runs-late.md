# A CallGuest that had failed with `unknown_vm` ran later

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A repeated bind failed with `unknown_vm`. The peer was then created, the first copy arrived, and it bound a port that no client knew of.
- **Cause.** This was the one final reply that depended on the fleet's state and was not stored.
- **Fix.** It is stored like any other, as a stream's already was.
- **Cost.** None.
- **Test.** `test_late_copy_of_a_call_that_named_an_unknown_vm_does_not_run` in `tests/e2e/test_unary_guest_calls.py`.
