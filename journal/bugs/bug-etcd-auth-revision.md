# Valid commands exited with 2 while etcd's users changed

**Found by** an independent, model-run test of etcd's faults.

**Cause.** etcd fails a request that overlaps a change of its users with "revision of auth store is old", under the code INVALID_ARGUMENT. Hosts took every such error for final.

**Fix.** That error is retried.

**Test.** `EtcdErrorTest`.
