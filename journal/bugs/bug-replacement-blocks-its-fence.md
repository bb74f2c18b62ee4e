# A replacement blocks the fence that it waits for

- **Found by** an independent, model-run test of operators' tools.
- **Symptom.** The only host of 0.6.0 in a fleet of 0.5.0 died, and a daemon of its name started on another machine. Every `host fence` then failed
  with "the host is starting", while that daemon waited for the fence.
- **Cause.** The clients send a fence to the newest version that answers, and took the starting daemon's refusal for such an answer.
- **Fix.** In both clients a daemon that is starting counts as absent, so the next version serves the fence.
- **Test.** `test_replacement_does_not_block_the_fence_that_it_waits_for`, for each client.
- **Still open** if a 0.4.0 host serves the fence, since it takes a starting daemon's UNAVAILABLE for a sign of life. That case of the test is expected to fail.
  It would accept NOT_FOUND, but a starting daemon refuses a call before it reads the request, so every health check would get that. This was not tried.
