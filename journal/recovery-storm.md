# A fleet's return to etcd must not overload it

**Problem.** With 520 hosts, 80,000 VMs and a drain of 400 hosts on five cores, a restart of all members never ended. After 120 s no command was answered, with 13 elections.

The figures are single runs of `tools/control_plane.py start wait restart recover`, with etcd and every daemon on five cores of a busy machine. etcd itself takes 7 to 17 s to restart there.
etcd's log of slow requests named the causes.

| cause | change |
| --- | --- |
| A host that had once vouched listened for good. With answers slower than the fallback's 300 ms, hundreds did, and each read every request through the log | The answers compare the progress key, so one voucher wins a round, and the others stop listening. A round answers 512 requests, not 62 |
| A request woke the whole fleet after 250 ms, although a listener was working | It does so only if the progress key is unchanged |
| Each election ended all seven watches of each host, whose reads caused the next election | Only the generation's watch requires a leader, since [standby watches](idle-hosts.md) reveal a member without one. Watches that start together share a read |
| A standby's hint restarted a slow read every 500 ms, for ever. That was a bug of their first version | The wait doubles |
| Every host polled the opener's key every 1.5 s | The interval grows with the latency |
| One read for each peer's record | One for 120 peers |

| build | hosts attached, after etcd serves | opening, after etcd serves |
| --- | --- | --- |
| before | not traced | not in 150 s |
| standby watches only | half after 25 s | not in 120 s |
| the first five rows, which were not measured apart | 512 of 520 in about 5 s | 150 s; 23 s if the drain is paused |
| and paused sources, or those without etcd, poll less | 511 in about 5 s | 75 s |
| and the last row | 512 in about 5 s | 54 s |
| and [several starts in a turn](attempt-pacing.md#turns) | | 83 s |

Runs vary too much to rank the last three rows. Moves continue within 10 s of etcd's return in each. The opening is late because claims pause while etcd is slow, and the drain takes what they leave.
The 75 s run also let the drain slow to 10 attempts a second during a recovery, in place of 50. Its rate of moves did not change, so that was removed.

The rules for who may vouch, and for what a claim and a report mean, are unchanged, and so is the model of restores. 16,000 swarm seeds passed, a fifth of them with a restore.
