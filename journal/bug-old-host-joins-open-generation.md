# Old hosts that joined an open directory lost live VMs after a restore

**Found by** an independent, model-run test of the fixes to restores, before any release had them.

**How it showed.** Hosts of 0.5.0 joined a fleet of 0.6.0. After a backup, a new host was drained and restarted. After the restore, guests on old hosts got `remote_gone`, for good, for the VMs that had left it.

**Cause.** [The delay that protects old hosts](bug-upgraded-host-fences-backup-early.md) depended on a flag that only the opening of a generation computes.

**Fix.** Before a host first fences a backup's incarnation in a generation, it lists the hosts. It delays the write if an unfenced one is old, or the listing fails.
Setting the flag in an open generation was rejected: it would make lost VMs read `running` again.

**Limit.** An old host that joined after both the backup and the last opening has left no trace, and needs seconds to write its record again. Only a delay in every restore would cover that.

**Cost.** In a recovery, one listing of the hosts by each host that restarted since the backup, or knows one that did.

**Tests.** `test_released_host_that_joined_an_open_directory_does_not_lose_a_live_vm`, whose second case shows the limit, and `FenceOfABackupsIncarnationWaitsForALegacyHostThatJoinedAfterTheOpening`.
