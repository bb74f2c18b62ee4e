# A second daemon fenced a live host after a restore, or served beside it

**Found by** an independent, model-run test of restores. A host joined after the backup and reached the restored etcd 30 s late. A second daemon with its name registered after 8 s, and the live one exited and dropped its VMs.
If both had started in the same second, they drew the same incarnation, and both served.

**Cause.** Only the live host could restore its record, and a timer stood in for it. A host took any record with its incarnation for its own.

**Fix.** Rules 10 and 12 of [directory-generations.md](../directory-generations.md). The other hosts restore the record of a host that they know, and a starting daemon gives them 8 s from its own attachment to a recovering generation.
A host compares `registration_id` too, and of two daemons with one incarnation, the one without VMs exits.

**Limit.** If no host that reaches etcd knows the silent one, the second daemon cannot tell it from a host that never existed, and registers. [The first then gets its name back](bug-second-daemon-fences-unnamed-host.md).

**Cost.** A host that starts during a recovery waits up to 8 s.

**Tests.** `test_duplicate_daemon_does_not_fence_a_live_host`, `test_one_of_two_daemons_that_start_in_one_second_exits` and `RegistrationGuardTest`.
