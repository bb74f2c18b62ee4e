# A destination committed an aborted attempt after a restore

**Found by** an independent, model-run test of restores.

**Symptom.** Two hosts ran one VM, although every step of the restore procedure had been followed. A destination was cut off just after FINAL, so
the source aborted through etcd and resumed. etcd was lost. The operator healed the partition, saw no sealed VM, and restored a backup from the pre-copy.

**Cause.** A source sent ABORT once when it resumed, and ignored READY from then on. So the destination stayed READY with a commit that it
retried without limit, and the restored record granted it. The metric counted that copy as `incoming`, which the procedure did not check.

**Fix.** A source answers READY with ABORT once its attempt has ended. It needs no tombstone: an attempt ends either in an abort or after the
destination has run the guest, and a destination ignores ABORT once it has run it, or if the sender is a later incarnation. That holds for 0.4.0 too.
A READY copy now counts as `sealed`, so the check also shows one whose source has died or restarted.

**Cost.** `cutover_vms{residency="sealed"}` counts both sides of a handoff, and `CutoverVmSuspended` can fire on a destination.

A restore while that check is above 0 became safe only with [generations](../directory-generations.md).

**Tests.** `RestoredHandoffTest.SourceAnswersReady*`, and `test_restore_handoffs.py`.
