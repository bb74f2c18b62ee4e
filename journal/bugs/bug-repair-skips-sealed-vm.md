# The repair after a restore skipped a VM that was sealed during its one pass

**Found by** an independent, model-run review of the restore's code. It was not seen on real processes.

**Cause.** A pass listed the running VMs once. A sealed or READY copy was left out, and no transition could write a missing record, so an interrupted handoff in an empty directory waited for good.

**Fix.** A host's report claims every copy that it holds. It asks for the copy's state again at each round, and ends only when the record matches it. Each transition also rebuilds a missing or stale record.

**Test.** `RestoredHandoffTest.HandoffThatIsSealedThroughoutTheReportEndsInAnEmptyDirectory`.
