# The wrong namesake kept a name, and its destruction did not give the name back

**Found by** reading the code for [an earlier bug of this kind](bug-stale-copy-takes-name.md).

**How it showed.** After a restore, a name resolved to a suspended or lost VM although a VM of that name ran, if the running one's host reported last. After `vm destroy --id`, the name resolved to nothing.

**Cause.** A name changed its owner only when a missing record was written, which depends on the order of the reports. A destruction only deleted it.

**Fix.** `RepairNames` gives a name to the namesake that runs, or else to one that is suspended. It runs before the directory opens, and after each destruction before the answer.
A copy that does not run takes no name during the recovery. A destruction compares the name's key also when another VM has it, so that it cannot miss a repair.

The repair after a destruction is a second transaction, before which its host may die. So a lookup that finds a name free, although it has a namesake, repairs it too.
A VM that is created before either repair takes the free name. That changes no answer: the name has not yet resolved to the namesake, which stays listed, and gets the name when the new VM is destroyed.

**Cost.** One more read for each destruction and each opening, and one more range in the transaction of each lookup by name.

**Tests.** The cases of `NamesakeTest` that have `GivesTheName` in their names, `CreationBeforeTheRepairLeavesARunningNamesakeListed`, and `SealedCopyDoesNotTakeTheNameOfAVmWhoseHostReportsLater`.
