# A client took another drain for its own after a restore

**Found by** following up a suspicion from an independent, model-run test of restores.

**Symptom.** etcd was restored before `drain` had read its first status, and a drain of another host got the same id. The command exited with 0, and its host still had a VM.
Python's `watch_drain` compared only the hosts of consecutive statuses, and `get_drain` nothing, so `patch_fleet.py` would have rebooted the other drain's hosts.

**Cause.** An id is one more than the highest in the directory. The clients learned a drain's start time only from its first status.

**Fix.** `StartDrainResponse` has the start time, and both clients compare every status with it. If an older host has started the drain, they compare the named hosts until the first status.

An id that a user typed, or that a program had stored as a number, still selected the new drain, also for `drain cancel`. So the first drain of each generation but the cluster's first skips 1 to 1,000,000 ids, by the generation's random id.
A lost drain's manifests are then never read. Each usage record says whether there was an earlier generation, and a host inherits that from its predecessor's record.
Hosts can disagree on that while the directory recovers, so such a start, and a pause or cancel of all drains, conflicts with both possible ids.

| rejected | why |
| --- | --- |
| Hosts remember the highest id | Drained hosts reboot |
| The time as the id | Two starts would no longer conflict on one key, which their plans rely on |

**Limits.** A new drain gets a given lost id with a probability of 1 in 1,000,000. Ids start at 1 if etcd is empty and every host has restarted, since that is a new cluster. None is skipped either if every host has restarted onto a backup of a release before 0.6.0, or by a host of such a release.
The clients' check covers these cases.

**Cost.** Ids also jump after a restart of all etcd members, which looks like a restore. `DrainRecord.directory_generation` and `HostUsage.has_earlier_generation` are new; the format version stays 1.

**Tests.** `tests/e2e/test_restore_drain_ids.py`.
