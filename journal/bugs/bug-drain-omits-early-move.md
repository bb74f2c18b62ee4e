# A drain omitted a VM that moved before its host had read the drain

**Found by** an independent, model-run test of the core.

**Symptom.** A paused etcd member delayed a host's watch. `migrate` moved a VM that the drain counted as remaining, its new host died, and `drain` exited with 0.

**Cause.** A host's manifest begins when it reads the drain, and replaced the list of VMs that the drain's record keeps from the start.

**Fix.** The check reads the history of each VM that is only in that list, and counts it if it left after the start. The list alone would not do, since it is from a report that may be seconds old. The destruction of a lost VM deletes its history, as a second model-run test
found, so such a VM counts by its record.

**Limits.** The comparison uses the wall clocks of two hosts. A VM that arrived after the host's last report, and left before the host read the drain, is in neither list, and [needed another fix](bug-drain-omits-unreported-vm.md).

**Tests.** `CountsAVmThatMovesBeforeItsHostHasReadTheDrain` and `KeepsTheLossOfAnEarlyMoveAfterItsDestruction`.
