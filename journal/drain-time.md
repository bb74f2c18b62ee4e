# Showing where a drain's time goes

## The problem

On 94 machines a drain had not ended after seven times its limit. The product reported only a timeout. Finding that two sources fed two slow destinations took
a sampler on each machine and a script over the logs, and the limit was counted by hand. No run of uneven hosts could be compared with its limit at all, so only equal guests on equal hosts had been tuned.

## The limit

The network is a tree: host links, rack uplinks, a spine. With bytes that may be split freely, a time T is feasible exactly if each source's bytes fit its link,
each rack's surplus fits its uplink, and the racks' surpluses fit the other racks' spare capacity. A host takes min(room, rate × T), and a rack min(its hosts' sum, downlink × T). Each is monotonic in T, so bisection solves it.

| option | why not |
| --- | --- |
| A general maximum flow | It gives the same number on a tree, and no sentence that names the cut |
| The links that the drain used | A bad placement would lower its own bar. In `one-downlink` all sources chose one rack, whose downlink needs 371 s |
| The product's measured rate | The same |
| Indivisible VMs | Bin packing. The fluid bound is lower, so a ratio is never flattered by it |

Checked against hand calculations:

| case | by hand | reported |
| --- | --- | --- |
| 40 sources of 8 GiB; 38 destinations at 10 Gbit/s and two at 0.4 | 343.6 GB / 47.6 GB/s = 7.22 s | 7.22 s, the links of 40 destinations |
| One source of 2.25 GiB at 1,333 Mbit/s; 5.06 GiB in all into a 3 Gbit/s downlink | 14.5 s for both cuts | 14.5 s, the link of r0h0 |
| 2.25 GiB of hot guests through a 3 Gbit/s uplink | 6.44 s | 6.44 s, the uplink of rack 0 |
| Ten sources of 216 GiB at 25 Gbit/s, two to a rack, with room behind nine downlinks | 74.2 s | 74.2 s, the link of r0h0 and 9 more |
| Three racks of 270 GiB, each through 50 Gbit/s | 46.4 s | 46.4 s, the uplink of rack 0 and 2 more |
| 800 GiB through 50 Gbit/s | 137.4 s | 137.4 s, the uplink of rack 0 |

A 64 GiB VM in a fleet whose largest hole is 40 GiB has no limit in `simulate` and `bench` if it is the only VM to move, since no host has room for it. Beside small VMs the fluid bound counts it as if it fitted.

## The shares

They come from the attempts' phases, which the sources already record, plus the time and bytes of the first round (two fields, about 10 bytes an attempt). So one function serves `bench`, `simulate` and an operator,
nothing else is stored, and a rewrite of the scheduler does not change what is measured.

- **Concurrent attempts.** A source has four attempts in flight, and the oldest takes most of the link. Equal shares would book three quarters of its time to attempts that trickle. A moment is split by the attempts' mean rates instead.
- **Bottlenecks are not waiting.** The first design booked time at `BOTTLENECK_PATH` as waiting for the network. But a lone transfer that fills its own link reports the path, so a perfect drain would have read as all waiting. They are a second axis of sending.
- **Computing overlaps.** A source with four cores computes while it sends, so the cores' shares from `/proc/stat` are beside the two that add up to 1. The coordinator asks each machine every 100 ms, or every twentieth of the time so far.
  A sample on the host's loop would have been simpler, and would have put a read of `/proc/stat` into the stalls that the run measures. An operator's report lacks these shares: the core does no I/O, and the daemon records no such counters yet.
- **Wrong guess: first-round bytes are guest bytes.** With compression they are not. An operator's limit for 1 MiB of ones fell to 0.47 of the truth, so attempts now record the bytes before compression too.

## The causes

A source's lag behind the median is a sum: extra bytes at the median rate, its own bytes at a lower rate, and the excess of each other activity. The largest term is named.

The first rule for a slow destination was that the same source sent twice as fast to another. It named the right two hosts in the 83 s case above. In `three-racks` it also blamed healthy destinations:
a source that outlasts the others has the uplink to itself for its last VM. The rule now needs the median source to be twice as fast too.

## What it showed

`tools/drawn_fleets.py` with seeds 100 to 119, in the simulator. Each has 4 to 30 sources, up to three slow destinations, and little spare room.

| drain time over limit | median | worst | pairs of peers still together | the last source |
| --- | --- | --- | --- | --- |
| Fixed quotas, as in 0.6.0 | 3.62 | 10.58 | 0.13 to 0.62 | `slow_destination` in 19 of 20 |
| The first rack scheduler | 3.88 | 13.87 | 0.51 to 1.00 | often `slow_path`, to a healthy destination |
| A development build with the fix below and placement by downlinks | 1.15 | 1.81 | 0.62 to 1.00 | `more_work` in the six worst |

The second row was a surprise, since that scheduler had taken the case of two slow destinations from 83 s to 11. Seed 104 has no slow host, and went from 1.41 to 6.59. Its chart showed the source's link 90% full for 23 s,
and then under 15% for three minutes with no queue. After a run of zero pages a window had held 64 times its size in data, and the excess was repaid at the minimum rate.
These seeds thus led to the fix, so the third row is not of unseen fleets. Eight that were unseen, seeds 200 to 207, took 1.06 to 1.85 with the same build, and 1.20 at the median.

| scenario | fixed quotas | the first rack scheduler |
| --- | --- | --- |
| `three-racks` (limit 23.7 s) | 27.0 s, 1.14; 34% of pairs together | 26.9 s, 1.14; 51%; 75 aborted attempts |
| `three-racks-faults` (limit 23.7 s) | stopped unfinished after 71 s | 90% of the sources after 26.5 s; one still sent a 4 GiB guest to a slow destination at 45 s |

In `three-racks` the tightest uplinks are 95 to 97% full up to the 90%, and the last source is `dirty_pages`: a 4 GiB guest that dirties 400 MiB/s.

## The simulator's cost

`three-racks` takes 430 s of CPU time for 1.55 TiB and 33 virtual seconds, on a busy machine. The profile is flat. The largest entry, 13%, is `CompactPage::Read`, and most of the next ten are functions that run the guests' stores.
Nothing was changed, since no single fix would gain a quarter. A drawn fleet takes 10 s or more, and most of the rest grows with the drain's own length.
What would gain a multiple is more threads, which a run with queues cannot use, because senders change the queues of other machines.
