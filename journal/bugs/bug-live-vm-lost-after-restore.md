# A live VM was declared lost after a restore, and a dead one never was

Found by an independent, model-run test of restores.

| how it showed | cause |
| --- | --- |
| A VM had left a host that was since restarted or fenced. Its new host reached the restored etcd 30 s late. The VM read `lost`, and a peer's channel was cut for good | `lost` meant "the recorded owner is fenced". Timers of 8 and 15 s stood in for the knowledge that every host had repaired its records |
| A VM had moved after the backup, and its new host was dead. It stayed `running` on its old host, and its peers waited | The same rule: the recorded owner was alive |
| A VM had been created after the backup, and its host was dead. Its peers waited for good | A peer took a missing record for one that was yet to be repaired |

The fix is rule 9 of [directory-generations.md](../directory-generations.md). A VM with no claim is `unknown` until every host has reported, and `lost` from then on. A peer takes a record that is
missing then, by a read through etcd's log, for a loss. A drain with an `unknown` VM does not complete, and the lost-VM metric keeps its count meanwhile.

Cost: no loss is reported while a dead host keeps the directory recovering, and a VM that was destroyed after the backup reads `lost` and raises the alert. With a host before 0.6.0, only fences count, as before.

Tests: `tests/e2e/test_restore_late_repairs.py`, `test_restore_dead_hosts.py`, `test_repeated_fence_does_not_make_a_live_vm_lost`, and `src/core/directory/recovery/recovery_answer_test.cc`.
