# The reboot of a drained destination stranded a VM on its source

**Found by** an independent, model-run test of restores.

**How it showed.** A source was cut off as it sent FINAL. The destination's reservation expired, and it recorded the abort. All members restarted with their data, and the destination was drained and rebooted.
When the source returned, its intact copy stayed `suspended`.

**Cause.** The source's claim undid the abort, which lacked the owner's claim in the new generation. Only the destination's REJECT could then end the attempt, and the reboot had erased its tombstone.

**Fix.** A destination marks its own record of an abort with `is_abandoned`. That is as irrevocable as its REJECT, so the source believes it in any generation. If a restore has erased it, [witnesses](bug-vm-suspended-after-restart-of-etcd.md) decide.

**Tests.** `TakeoverTest.SourceWithoutWitnessesBelievesARejectionFromAnEarlierGeneration` and `TransitionsTest.AbandonmentIsBelievedInEachGeneration`.
