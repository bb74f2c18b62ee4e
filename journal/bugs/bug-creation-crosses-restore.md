# A creation that crossed a restore took a live VM's name

Found by the swarm, in 9 of 40,000 seeds with a restore. A creation's write reached the restored directory before any host had started a new generation. The name was free in the backup, so the write applied.
Its host then found that record, took it for proof, and started a second VM with the name.

A host that finds its record from an earlier generation now destroys it, and refuses the creation as it does any other during a recovery.

Cost: a creation whose reply is lost just as a generation starts fails, and must be repeated.

Test: `CreationThatCrossesARestoreDoesNotTakeALiveVmsName` in `host_report_test.cc`.
