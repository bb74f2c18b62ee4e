# A client that pipelines small calls waits for good on a short host

- **Found by** `test_full_host_limits.py`, on its first run.
- **Symptom.** While other clients' writes waited for a paused host, `cutover guest` got no reply for 90 s to 131,072 `allocate_port` lines, though the host would have taken each of them.
- **Cause.** The client sent its 4,096 calls in one message, which the host refused as large. It resent the same message ten times a second.
- **Fix.** After `RESOURCE_EXHAUSTED`, both clients send a quarter as many calls ahead, and a sixteenth more after each reply. A call is reported as refused only if it was refused alone.
- **Cost.** After refusals, a client needs up to 100 round trips to pipeline fully again.
- **Test.** `test_pipelined_calls_finish_while_the_host_refuses_large_batches`.
