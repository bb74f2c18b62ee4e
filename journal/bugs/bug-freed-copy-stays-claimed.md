# A dead VM stayed `migrating` after a restore

Found by the swarm, in 1 of 6,000 seeds with a restore. A sealed source was cut off while its VM settled, moved on and died. After a restore the source claimed its copy. The destination then answered SETTLED,
so the source freed the copy, and took that message as proof that the record had ended. The record kept the claim of a live host, and the VM never became `lost`.

A source now trusts SETTLED for the record only in the generation in which it sealed. Otherwise it writes `settled` itself, which costs one write.

Test: `SourceGivesUpItsClaimWhenItLearnsOfAnErasedSettle` in `restored_handoff_test.cc`.
