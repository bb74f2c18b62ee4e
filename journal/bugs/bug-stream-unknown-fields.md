# Unknown fields escaped a stream's limit

**Found by** an independent, model-run code review.

**Symptom.** A guest certificate queued 1,000 calls with an unknown field of 1 MiB behind a waiting one, and the host aborted.

**Cause.** The stream kept each parsed request, and counted only `data` and `remote`.

**Fix.** Unknown fields count toward the 2 MiB until their batch is freed. So does the capacity that a field keeps if the message sets it twice.

**Cost.** One more pass over each batch.

**Test.** `test_stream_limit_counts_every_byte_that_a_call_holds` in `tests/e2e/test_dead_clients.py`.
