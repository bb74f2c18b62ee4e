# A drain omitted a VM that died just after it had arrived

Found by the swarm, in 1 of 110,000 seeds, without a restore. A VM was on its way to a host when that host's drain began. It ran there, and both hosts died before either had recorded the move.
The drain's manifest listed the VM as incoming and the record named its source, so the drain completed without it among its lost VMs.

A lost VM whose open handoff leads to a fenced host of the drain now counts as lost there. The directory cannot tell whether it had arrived, so such a VM may also be one that never did.

Test: `DrainReportsAVmThatDiesBeforeItsArrivalIsRecorded` in `drain_faults_test.cc`.
