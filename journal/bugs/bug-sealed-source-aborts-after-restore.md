# Two hosts ran one VM after etcd forgot a commit

**Found by** an independent, model-run test of restores.

**How it showed.** A source was cut off after FINAL, and its destination committed through etcd and ran the VM. etcd was then restored from a backup of the pre-copy. The source reached it first, and resumed the VM.
Both copies went on after the partition healed.

**Cause.** The source repeated its abort without limit, and the restored record allowed it. Nothing told the source that the record had gone back in time, and no host compared its VMs with their records afterwards.

**Fix.** A restore starts a new generation, and the directory decides an attempt only once both sides have claimed their copies in it (rules 5 to 7 of [directory-generations.md](../directory-generations.md)).
A destination that has run the guest claims it as `settled`, which frees the source's copy. For the rollbacks that no host can detect, `ClaimAudit` stops the copy with the lower epoch, and `CutoverVmDuplicate` fires.

**Cost.** After a restore, or a restart of all members, an interrupted handoff waits until both hosts reach etcd or each other. Each record grows by 9 or 18 bytes, and FINAL by 10.
An attempt with a host of 0.5.0 or earlier is decided as before.

**Test.** `test_sealed_source_does_not_resume_after_a_restore`, `RestoredHandoffTest.SourceThatReachesTheRestoredDirectoryFirstDoesNotAbort` and `TransitionsTest`.
