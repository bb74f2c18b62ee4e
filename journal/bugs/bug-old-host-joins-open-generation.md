# Old hosts that joined an open directory lost live VMs after a restore

**Found by** an independent, model-run test of the fixes to restores, before any release had them.

**How it showed.** Hosts of 0.5.0 joined a fleet of 0.6.0. After a backup, a new host was drained and restarted. After the restore, guests on old hosts got `remote_gone`, for good, for the VMs that had left it.

**Cause.** [The delay that protects old hosts](bug-upgraded-host-fences-backup-early.md) depended on a flag that only the opening of a generation computes.

**Fix.** Before a host first fences a backup's incarnation in a generation, it lists the hosts. It delays the write if an unfenced one is old, or the listing fails.
Setting the flag in an open generation was rejected: it would make lost VMs read `running` again.

An old host that joined after both the backup and the last opening has left no trace, and needs up to 5 s to write its record again. So in every fleet, that listing and the write wait until the host has been attached for 6 s.
An old host that is silent for longer is still missed, and is then exposed if a VM's new owner is silent too.

**Cost.** In a recovery, one listing of the hosts by each host that restarted since the backup, or knows one that did. In every fleet, the record of such a host, and a fence that the backup lacks, return 6 s later.
Commands for that host [wait as long](bug-commands-use-delayed-record.md), and a fence that starts in that time [must be repeated](bug-delayed-record-undoes-fence.md). No directory opens that early anyway.

**Tests.** `test_released_host_that_joined_an_open_directory_does_not_lose_a_live_vm`, and the two cases of `FenceOfABackupsIncarnationWaitsForALegacyHost...`.
