# A drain that a restore had erased counted as the latest

- **Found by** an independent, model-run test of restores, which saw drain ids fall after a second restore. The effect on placement was shown in a unit test only.
- **Symptom.** Placement took the hosts of the erased drain for patched more recently than those of later drains, so VMs could move once more than needed.
- **Cause.** Each generation [skips a random number of ids](bug-drain-id-reused-after-restore.md) after the highest in the backup, and hosts restore the id of their last drain, by which placement orders them.
  Every other order of ids is among recorded drains, where ids rise.
- **Fix.** A host that restores its directive replaces an erased drain's id by the first one that the generation skips.
- **Cost.** The hosts of all erased drains count as equally recent.
- **Test.** `HostOfAnErasedDrainRanksBetweenRecordedAndLaterDrains`.
