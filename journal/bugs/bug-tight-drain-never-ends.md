# One abort could keep a drain that fits from ending

**Found by** a randomized test of nearly full fleets, written to examine an old suspicion. With a few aborted attempts, 15 of 150 drains never ended, and without aborts none of 150.

**Cause.** After an abort, a VM tries another destination. It kept out of room that was planned for other sources, but not of that for its own source's VMs. It also ignored the
limits if its planned host seemed full, as that does while an aborted reservation is still in its usage.

**Fix.** The limits cover every planned VM, and hold while the planned host is neither cordoned nor fenced, for up to 2 minutes.

**Cost.** On a nearly full fleet, a VM whose planned host is silent or was filled by others waits that long before it takes another VM's room.

**Test.** `DrainThatFitsEndsDespiteAborts`, on 300 fleets.
