# A late FenceHost fenced the next incarnation

**Found by** an independent, model-run test of the API's guards.

**Symptom.** A raw request with only `host` waited in a paused host. By the time that it ran, the dead host had restarted and was itself paused, and lost its VM.

**Cause.** `incarnation` 0 selects the latest one at the time of execution, and nothing tells a host when a request was sent.

**Fix.** A request needs `incarnation` or `request_id`. The clients of 0.4.0 and 0.5.0 set both.

**Cost.** A program that sets neither now gets INVALID_ARGUMENT.

**Test.** `test_fence_that_names_no_incarnation_needs_a_request_id`.
