# Connected clients were forgotten while they waited

**Found by** an independent, model-run test of the clients.

**Symptom.** Calls that waited 5 minutes for a paused peer got `outcome_unknown` when it returned.

**Cause.** A session's idle time restarted only when its stream was served, and the VM had no slice while the peer was silent. The first stream that
was served afterwards evicted the others.

**Fix.** Before a slice can expire a session, and before each export, the VM restarts the idle time of every client that has a stream or a waiting
call.

**Cost.** None.

**Test.** `ClientsThatWaitForAPeerAreNotIdle` in `src/testbed/simulator/guest_stream_test.cc`.
