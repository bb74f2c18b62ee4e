# A pending `vm destroy` and the repair waited for each other

**Found by** an independent, model-run test of restores.

**Symptom.** After a restore, the VM and every drain of its host hung for good.

**Cause.** The destruction waited for a current record, and the repair skipped a VM that was being destroyed. A request that waited behind a reopened attempt also never asked for a repair,
so a VM that was sealed during its host's one pass had the same fate.

**Fix.** The repair covers such a VM, and a request that has waited for over a second asks for a pass.

**Test.** `RestoredHandoffTest.DestructionDoesNotWaitForAnAttemptThatARestoreHasReopened`.
