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

## The drain yields

The same run on a busier machine did not open in 120 s. Drain and recovery had settled into a stable overload: etcd got one core for its three members, and the hosts' loops three, for 45 moves a second.
The pacer's floor of 50 starts a second, with etcd seconds behind, kept hundreds of attempts in flight. Each made its source poll at 20 Hz, report at 10 Hz and repeat its handoff's messages, which kept etcd behind.

| change, each added to those above | opening, after etcd serves |
| --- | --- |
| none | over 120 s, and 79 s on a quieter machine |
| A slow answer no longer extends a pause of background transactions. A destination's settles had renewed it for ever, so its claims starved. And a source that only waits for its turn sends no scheduler reports | over 120 s, with the same profile |
| A drain of over 64 sources multiplies its intervals by 20 while it is detached, and when a recovery begins. The factor falls to 1 in a minute, so that a dead rack does not slow it for long. Each source draws a new turn at each change. And a batch of claims waits for one pause, not two | 28, 20, 26 and 26 s |

I expected the second row to be enough, since scheduler reports were most of the packets. But nearly every source had an attempt in flight, so few stopped reporting. Its rules stay: the first ends a starvation that a test shows, and the second acts once the drain yields. Neither has a gain of its own in these runs.
Only the 79 s and the last 26 s ran one after the other. The new runs had 0 to 2 elections, and the old ones 2 to 4.

**The price.** The drain makes about 10 moves a second until the opening, where it made 45, and then over 150. In that pair of runs the new build had moved 4,900 VMs 39 s after etcd's return, and the old one 6,500 after 80 s.

**What stands in the way.** A paused drain opened in 23 s, so the rest is the recovery itself: 80,000 claims, and 520 hosts that attach, on five cores.
After the opening, `drain list` took 1.0 to 7 s and `cancel` 1.8 to 4.7 s, against a target of 2. Every host then reads its VMs' records again. And a drain that is older than the generation may have lost a VM without any fence,
so each status reads the records of its 16,000 VMs through the log. A record of the first such check would end that. It changes when a loss is reported, and was not built.

4,000 swarm seeds passed, with 878 restores. The swarm's fleets are too small for a drain to yield.
