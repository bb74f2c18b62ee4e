# A host's write crossed a restore, and a live VM read `lost`

**Found by** an independent, model-run test of restores, as four bugs. In each, a write fenced the incarnation that the backup named as a VM's owner, before the VM's real owner had repaired its record. Peers got `remote_gone` for good.

| the write | why the guard missed it |
| --- | --- |
| A fence that waited for a full etcd | The check for an outage ran once, and the write was retried |
| A restarted host's own record, after a second restore | Its timer of 15 s was not restarted, and the write was retried without limit |
| A registration that a full etcd had refused | The guard ran once, and the write was retried without limit |
| The registration of a host on loopback | It skipped the wait of 8 s, and had seen no outage itself |

**Cause.** gRPC reconnects by itself, and the backup had each revision that the writes compared. Only timers stood between a restore and a write.

**Fix.** Rules 1 to 3 of [directory-generations.md](../directory-generations.md). Each write compares the generation under which it was planned, and fails to its caller in any other. A host learns of each restore, because its streams
to all members end. A fence's challenge holds in one generation only. A fence no longer makes a VM lost before the directory is open, so the lease that dated the last election, and the fence's wait after an outage, are gone.

The first design kept one stream per host. With three hosts and three members, one cluster in nine would then have had all hosts on one member, whose loss would have started a recovery.

**Cost.** Each host has a connection to every member. Each result takes one more round trip to a member, shared by a batch, and each transaction reads one more key, so it may have 126 operations instead of 127.
After all members have restarted, the directory is unavailable for 2 s and recovers for 8 s more.

**Tests.** `test_restore_registrations.py`, `test_restore_attachments.py`, `AttachedStoreTest` and `SharedAttachmentTest`.
