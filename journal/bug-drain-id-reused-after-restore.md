# A client took another drain for its own after a restore

**Found by** a developer, from a lead of an independent, model-run test of restores.

**Symptom.** etcd was restored before `drain` had read its first status, and a drain of another host got the same id. The command exited with 0, and its host still had a VM.
Python's `watch_drain` compared only the hosts of consecutive statuses, and `get_drain` nothing, so `patch_fleet.py` would have rebooted the other drain's hosts.

**Cause.** An id is one more than the highest in the directory. The clients learned a drain's start time only from its first status.

**Fix.** `StartDrainResponse` has the start time, and both clients compare every status with it. If an older host has started the drain, they compare the named hosts until the first status.

**Open.** An id that a user types, or that a program has stored as a number, still selects the new drain. The directory cannot know which ids it has lost:
the hosts that knew them may be off, and a restore cannot be told from a restart, after which ids must not jump.

**Tests.** `tests/e2e/test_restore_drain_ids.py`.
