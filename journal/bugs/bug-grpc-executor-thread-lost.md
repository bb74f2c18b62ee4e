# One failed thread creation hung API calls for good

**Found by** an independent, model-run review of the code.

**Symptom.** After a short time at its limit of tasks, a host's concurrent calls hung at random, and it did not exit on SIGTERM.

**Cause.** gRPC 1.51 starts its executor's second thread on demand, and counts it even if that fails.

**Fix.** The daemon makes that demand when it starts, with four alarms whose callbacks wait for each other to be queued. Turning the executor off was rejected: its long jobs would run on the API's thread.

**Cost.** One idle thread.

**Test.** `test_grpc_executor_has_both_threads_before_any_shortage` in `tests/e2e/test_resource_limits.py`. It checks the cause, since the hang needs 40 s of load and is random.
