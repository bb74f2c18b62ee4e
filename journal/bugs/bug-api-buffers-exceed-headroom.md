# Legal API calls aborted a full host

**Found by** an independent, model-run review of the code.

**Symptom.** 100 clients, each with a write of 1 MiB behind a waiting call, aborted a host that admission had filled. A later model-run test did the same with 413 idle connections.

**Cause.** Nothing bounded the sum of the host's connections, requests and unread replies. A request of many short fields also takes dozens of times its size once it is parsed.

**Fix.** `BufferBudget` and `ConnectionBudget` charge each to [the account](../memory-account.md), whose entry has the steps that failed and the cost.

**Test.** `test_full_host_keeps_its_vms_at_every_limit_and_recovers` and `test_full_host_survives_a_flood` in `tests/e2e/test_host_memory.py`.

**Found in the fix**, by a model-run test: 100 clients that each pipelined six large writes crashed a full host until connections' input was charged. After that,
only about 190 of 600 writes completed in 90 s, because each client resent its 2 MB within 100 ms. Both clients now wait a random, growing time of up to 4 s
before they resend 64 KiB or more after a refusal or a broken connection, and all 600 complete in under 30 s. Earlier clients do not wait. `ResendBackoffTest` covers the delay.
