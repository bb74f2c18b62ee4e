# `host fence` accepted live hosts

**Found by** an independent, model-run test of fences and restores, as four bugs, and by one of upgrades, as the fifth.

| the live host | cause | fix |
| --- | --- | --- |
| Acknowledged writes over UDP, with its TCP filtered | The guard probed only over TCP | It also pings on the channel network, itself and through up to 64 other hosts each second |
| Had been `ready` again for seconds | The guard probed first, and then slept for up to 8 s | It probes until the end, and the fence's write compares the unanswered challenge and the host's usage record |
| Had its watch on a paused etcd member | The challenge lasted 2 s, and an idle watch needs 15 s to fail over | Each host polls its challenge key every second. The challenge outlasts that poll's failover |
| Held a VM that had left the fenced host before a restore | The fence's retried write compared only revisions that the backup had too | It compares the revision of a challenge that this command wrote |
| Answered through etcd, in a fleet with 0.4.0 | The client sent copies to every endpoint, and the old host's shorter check finished first | In a mixed fleet, the clients send one copy, to a host of the newest version that answers |

A longer challenge alone would not have been enough: a watch on a member with a hung disk stays silent for good.

Copies of one command share a challenge. A second copy must neither hide an answer by writing the key again, nor count as one. So each keeps the value that it finds,
and only a missing key or a new value is an answer. Time in which etcd or the serving host is slow does not count as silence.

A second model-run test found two regressions of the first fix in mixed fleets. A host of 0.5.0 overwrites the challenge with an empty value; a later copy replaced that, which earlier copies took for an answer, so a dead host
was refused. An empty value is now kept too. And the CLI of 0.5.0 gave up after 10 s of the 20, and reported a failure before the fence applied. A client with so short a timeout now gets the check of 8 s.

**Cost.** The fence of a silent host takes 8 s instead of 4, and 20 s for a host of 0.5.0, which does not poll.
Each host makes one read per second. A fence that sees a connection to etcd break reports an unknown result.

**Limits.** A sign of life on the network in the last second before the write can be missed. A fence that an old host serves has the old checks, and the CLI of 0.5.0 can still fence a host of 0.5.0 whose etcd member is silent.

**Tests.** `test_fence_partitions.py`, `test_upgrade_fence.py`, `CommandTest.FenceFailsIfTheHostWritesAfterTheLastRead` and `ConcurrentChallengeHidesNoAnswerAndIsNoAnswer`.
