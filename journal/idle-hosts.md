# What an idle host costs etcd

**Problem.** Each host read its challenge key once a second, since a watch on a paused member, or on one whose disk hangs, [stays silent](bugs/bug-fence-guard.md). Such a read is linearizable, so it involves every member.
520 idle hosts and their etcd took 2.3 cores, and 10,000 would have sent 10,000 reads a second.

| option | verdict |
| --- | --- |
| Only poll less often | A fence would have to probe for longer. Not built |
| Ping the member on an open stream | A member with a hung disk answers. Not built |
| Each watch on every member, and the newest event wins | Three times the streams, and revisions fall at a restore. Not built |
| **One more stream to each member with all the keys, whose events are only hints** | A watch that is 500 ms behind a hint starts again on that member. Nothing else about watches changes |

The poll remains at 10 s, and moves an idle host away from a silent member. Its backoff is gone. `tools/control_plane.py wait`, with 520 hosts on five cores, one run each:

| | requests a second | etcd, cores | hosts, cores |
| --- | --- | --- | --- |
| before | 675 | 1.38 | 0.90 |
| after | 230 | 0.72 | 0.56 |

The rest are the poll, the audit of one claim, and two reads of the ring, each every 10 s. I expected the freed core to speed up `drain pause`. It did not: the drain's pacing takes whatever is free.

## A change before the standby watch starts

A standby watch starts 0.5 to 1.5 s after its key's watch, and at first reported only later changes. If the key's own member was paused in that time, the host waited for its poll.
A `host cordon` right after the hosts' start then took 7 to 14 s, and had an unknown result in 5 of 58 runs. The full test run found it.

| option | verdict |
| --- | --- |
| Start the standby watch at once | Every brief watch would cost three more. Not built |
| Read the key from the member when its watch is created | It also covers a stream that reopens, but such reads take part in choosing the current member. Not built |
| **Start at the watch's last revision, while the key is under 5 s old** | 1.3 to 4.5 s in 48 runs, with no failure. An older revision may be compacted, and makes etcd scan its history |

A stream that reopens still misses the changes of its gap. That needs two faulty members at once, and the poll covers it.
A review found two more cases that fall back to the poll, by reading and not by a run: a compaction or a restore within those 5 s can leave that key's standby watches silent until their streams reopen.
