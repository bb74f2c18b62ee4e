# After a restore, an upgraded host made old peers lose a live VM

**Found by** an independent, model-run test of restores, before any release had the generations.

**How it showed.** A fleet of 0.5.0 was backed up, and one host was drained and upgraded. After a restore, a peer on an old host got `remote_gone`, for good, for a VM that had left the upgraded host and ran.

**Cause.** New hosts replaced the backup's host record at once, which fences the incarnation that the backup's VM records name. Only new routers wait for the opening before they call a VM lost.
Version 0.5.0 had delayed that write by 15 s, so that owners could repair their VMs first.

**Fix.** A host delays each restoration that would fence an unfenced record, be it its own record, a successor's, a stub or a fence, until it has been attached for 15 s.
It does so if that record is an old host's, or the last open generation had one, or [the restored directory has one](bug-old-host-joins-open-generation.md). It claims its VMs meanwhile, and reports afterwards.

**Cost.** In such a recovery, commands for a host that has restarted since the backup are unavailable for 15 s. A fence in that time [is refused](bug-delayed-record-undoes-fence.md).

**Tests.** `test_upgraded_host_does_not_make_a_released_peer_lose_a_live_vm` and `FenceOfALegacyIncarnationWaitsUntilLegacyHostsHaveRepairedTheirVms`.
