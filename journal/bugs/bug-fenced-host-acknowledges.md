# A host that was fenced during a pause acknowledged writes

**Found by** an independent, model-run test of the handoff.

**Symptom.** For a few milliseconds after SIGCONT, clients and peers got "ok" for a VM that was already listed as lost.

**Cause.** The host served its sockets before its watch had reported the fence.

**Fix.** After a stall of 3 s or more, which any fence of a paused host needs, the host loop reads its own record before a guest runs or a frame leaves.

**Cost.** Such a stall is one round trip to etcd longer, or 2 s if etcd is silent.

**Limit.** Without an answer the host continues, since guests must run while etcd is down. So a host that is fenced while it is cut off still runs until it learns of that.

**Test.** `test_host_that_was_fenced_during_a_pause_acknowledges_nothing`.
