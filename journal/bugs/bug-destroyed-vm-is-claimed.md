# A destroyed VM was listed as running after a restore

Found by the swarm, in 5 of 40,000 seeds with a restore. A VM arrived, and the reply to its `settled` write was lost. The VM was destroyed, and a restore erased that. The host repeated the write,
which claims the VM, so the record named a host without a copy for good. The record of an abort could do the same.

A destruction now waits until its host has seen each earlier attempt recorded. It already had to wait for those writes, so this costs at most 5 ms more.

Test: `DestroyedVmIsNotClaimedByTheRecordOfItsArrival` in `forgotten_state_test.cc`.
