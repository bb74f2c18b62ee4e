# A reader's open calls lock the operator out

- **Found by** a model-run review of the API's limits.
- **Symptom.** While a reader certificate held 8,192 calls open, or 384 on a host with 18 MiB left, `host cordon` was refused.
- **Cause.** Readers and operators shared one limit of calls, and one guarantee in `BufferBudget`.
- **Fix.** Readers' calls are a kind of their own in the budget, and all certificates but operators' together get 7,168 calls.
- **Cost.** Readers can have 1,024 fewer calls in progress.
- **Test.** `test_reader_does_not_lock_the_operator_out_of_a_short_host` and `test_reader_does_not_take_every_call_of_a_host`.
