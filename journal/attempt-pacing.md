# Drains slow down when etcd does

## The problem

On four cores, a drain of 200 of 280 real daemons collapsed in version 0.6.0: every command failed after 10 to 29 s, with 30 elections.

All figures are single runs of `tools/control_plane.py`, with empty VMs, and with etcd and every daemon on four cores of a busy machine unless stated. The hosts' CPU time starves etcd there, so etcd's delay measures both.

## What each step gained

200 sources of 40 VMs. Each row adds to the one above.

| | start | status | pause | cancel | elections | moves a second |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | fails | fails | fails | fails | 30 | no status |
| [Short reports](host-reports.md), [acknowledged calls](repeated-starts.md), and an interval in proportion to etcd's delay | fails | fails | 6.0 s | 2.1 s | 6 | about 100 |
| The plan probes a sample | fails | fails | 3.1 s | 2.6 s | 0 | about 100 |
| The interval also grows with each slow answer; fewer reports; the status reads no VM | fails | 1.9 s | 1.0 s | 1.1 s | 3 | 130 |
| A source measures the delay before its first attempt | 1.5 s | | | | 0 | 155, with the later changes |

- The survey probed every planned path, and answered each late probe with four more. Handshakes took 73% of the cores during a dry run, which never ended.
- The start's command took 1.3 s. The storm came after it: by estimate, a source's first attempt opens eight sessions, and late probes widen eightfold. Spreading the starts over 1.4 s did not help, since a waiting source has no recent answer.
- A source that had once read its page of the fleet read it every 2 s, even if its planned host answered. With 400 sources whose plans were probably empty, etcd sent 45 MB a second.
- Each drained host reads all drains' records whenever it confirms a command, and a record listed up to 16,384 VMs. A pause of 400 mostly drained hosts read 49 MB, so it now lists 2,048. That gain was not measured.

| option | verdict |
| --- | --- |
| A budget of attempts in etcd | Not built. It adds writes where they are scarce |
| A window of attempts for each source | Not built. One attempt on each of 400 sources is already too many |
| **An interval from etcd's delay, times the number of sources** | Chosen. A drain of one host is never held up by an etcd that is slow for another reason |

## Offered load

| sources, and attempts in flight on each | moves a second | elections | failed attempts |
| --- | --- | --- | --- |
| 40, 4 | about 205 | 0 | 0 |
| 120, 4 | about 150 | 0 | 0 |
| 200, 8 | about 155 | 0 | 0 |

So ten times the load kept 75% of the best rate. I blamed the waiting sources' polls and reports.

## Turns

The larger cause was that a paced source started one attempt at a time, so its intents, settles and reports shared no requests: a move took 5.0 of them with 200 sources, and 3.0 with 40.
A source now starts up to four in a turn, and waits that much longer. Moves a second on four cores, from the command to the end, one figure for each run, all with [standby watches](idle-hosts.md):

| sources, and attempts in flight on each | one start a turn | up to four |
| --- | --- | --- |
| 40, 4 | 205, 284 | 323, 317 |
| 80, 4 | 179, 190, 182 | 256, 319 |
| 200, 8 | 142 | 299 |

No run had an election or a failed attempt. The machine's other load varied, and the columns were not alternated, except for one pair with 80 sources: 182 against 246.
That pair had no bound on a turn's wait. Sources then stopped for 8 s when etcd turned slow, so a turn's starts now defer the next turn by at most 4 s.

## 400 sources, 520 hosts and 80,000 VMs

| | start | status | pause | cancel | from etcd's restart to the opening |
| --- | --- | --- | --- | --- | --- |
| four cores | 3.6 s | 0.8 s | 6.3 s | 12 s | |
| 32 shared cores | 0.8 s (a join) | 0.6 to 0.8 s | 0.8 s | 0.9 s | about 18 s, in which 4,500 VMs moved |
| five cores | 2.2 s | 1.2 s | 2.7 s | | never |
| five cores, with [cheaper idle hosts](idle-hosts.md) and [recoveries](recovery-storm.md), three runs | 1.6 to 1.7 s | 0.4 to 1.0 s | 1.2 to 1.4 s | 1.2 to 3.1 s | 54 to 83 s |

On four cores, all but the start are from a second drain of the same hosts, in which a resume went unconfirmed for 20 s.
In the last row each cancel followed the opening, when every host reads its VMs' records again. A host also no longer reads its usage back after a new directive, since the write that follows compares it.

## 10,000 hosts

`cutover simulate scenarios/fleet-400000-vms.toml`, and the same with 20 racks:

| | 800 hosts | 10,000 hosts |
| --- | --- | --- |
| Hosts ready | 0.6 s | 13.5 s |
| VMs created | 32,000 in 2.9 s | 400,000 in 36.4 s |
| Ten racks drained, over the limit of 40 s | 1.05 | 1.05 |
| The busiest host, halfway: links, requests a second, packets a second | 106, 5, 1,291 | 103, 6, 1,226 |

With the final scheduler, one run of the large fleet had its hosts ready in 12.8 s and its VMs created in 36.1 s, and drained in 42.1 s (1.05), with no failed attempt.

Creation is bound by the directory's 12,500 transactions a second. That is 32 s for these VMs alone, and real etcd writes 13,000 to 20,000 such records a second, so a start in 30 s needs fewer keys for each VM. Batches that the simulator charges as one write would only hide that. The planning host alone reads the whole fleet.
