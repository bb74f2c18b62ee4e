# A refused creation applied later

**Found by** an independent, model-run test of etcd's faults.

**Symptom.** With one follower paused for 2 s, `vm create web` was refused because the name was taken, and the old `web` was destroyed. When the follower
continued, `web` was listed as running on a host that did not hold it.

**Cause.** The first copy of the transaction waited in the follower, and a second one got the refusal. Its failed compare, that the name is free, can become true again.
So can the compare that the host has a record.

**Fix.** Every copy already compares the revision of the VM's shard of retired ids. Before it reports such a refusal, the host rewrites that shard unchanged.
The same transaction reads the VM's record, and if the late copy has won, the creation succeeds. A tombstone for the id would have refused a client that repeats its request with the same id.

The other writes with a definite refusal compare a record's bytes, which never recur, or the command log.

**Cost.** One more write for each refused creation, of at most 1 MiB. Released versions read the shard as before.

**Test.** `LateCreationTest`.
