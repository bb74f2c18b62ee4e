# Open: a VM runs twice if a lagging member elects one with an old disk

- **Found by** the design of [the generations](../directory-generations.md#what-no-host-can-detect), as the part of [a restore bug](bug-member-with-old-disk.md) that they do not cover.
- **Symptom.** A VM that was in a handoff runs on two hosts, until one finds the other's claim.
- **Cause.** A host on the lagging member keeps its stream and sees only an election, so it starts no new generation.
- **Not fixed.** A host that has seen a lost revision starts one, but the other side's decision can come first.
- **Test.** `test_vm_runs_once_after_a_lagging_member_elects_one_with_an_old_disk` is expected to fail. It depends on that race, and passed in three of six runs.
