# A fence after a restore covered only the backup's incarnation

**Found by** an independent, model-run test of restores.

**How it showed.** A host had restarted since the backup, and died within 15 s of the restore. `host fence` succeeded, but its VMs stayed `running`, their peers waited, and no command could fence their owner.

**Cause.** The repair wrote VM records that named the new incarnation at once, and the host's own record 15 s later. That delay kept the VMs that had left the old incarnation from reading as lost.

**Fix.** No VM is lost while the directory recovers, so a host writes its own record first. If it dies before that, the hosts that precede it in the ring or have a link to it restore the incarnation
(rules 8 and 10 of [directory-generations.md](../directory-generations.md)).

**Cost.** Two index keys for each host, and two reads by each host every 10 s.

**Test.** `test_fence_covers_an_incarnation_that_is_newer_than_the_backup`, and `HostReportTest.FenceCoversAnIncarnationThatTheBackupLacks`.
