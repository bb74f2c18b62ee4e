# In a mixed fleet, a destroyed VM read `running` after a restore

- **Found** while fixing other bugs of restores.
- **Symptom.** A VM was destroyed after the backup. After the restore it read `running`, kept its name, and could not be destroyed again.
- **Cause.** A VM that nobody claims is lost, but not while the fleet has a host before 0.6.0, which may hold it without a claim.
- **Fix.** Each host remembers the last 1,000 VMs that it has destroyed. Before it reports, it reads their records, and repeats each destruction that a
  restore has undone if the fleet has an old host. In other fleets the VM is `lost`, as before.
- **Cost.** In each recovery, one read for every 126 remembered VMs. A host that finds an undone destruction reports after 6 s at the earliest, and lists the hosts once.
- **Still open** if the host that destroyed the VM is an old one, or has restarted. No process then remembers the destruction, and the directory looks
  as it would had the VM moved to an old host that is paused. Calling it lost would give a live VM's peers `remote_gone` for good.
  Asking each old host for its VMs would cover those that answer, and was not tried.
- **Tests.** `test_destroyed_vm_does_not_read_running_after_a_restore`, whose last case is expected to fail, and `HostRepeatsItsLatestDestructionsIfALegacyHostExists`.
