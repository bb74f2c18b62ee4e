# Open: a live VM on a silent, unnamed host reads `lost` after a restore

- **Found by** the design of [the generations](../directory-generations.md#what-no-host-can-detect), and then shown on real processes.
- **Symptom.** A VM moved to a host that had joined after the backup. That host could not reach the restored etcd, and the VM read `lost` until it did. Peers act on that answer.
- **Cause.** No record and no report names the host, so the directory opens without it. The others see what they would see had it never started.
- **Not fixed.** [No host can tell the two cases apart](bug-second-daemon-fences-unnamed-host.md). The host's report later lists the VM as running.
- **Test.** `test_vm_on_a_silent_host_that_nobody_names_is_not_lost` is expected to fail.
