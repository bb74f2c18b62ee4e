# Late streams yield

[backlog-guarantee.md](backlog-guarantee.md) has replaced the window's rules for growth, noise and timely bytes.

## Problem

A rack of four hosts is cut off for 7 s, on links and uplinks of 10 Gbit/s with queues of 4 MiB. Two backends write to all racks, in bursts of three times the mean.
When the rack returned, `healthy_latency_ms` had a maximum of 309 ms with a drain and 222 without. The suspect was the backlog's queue.

A list of the slow operations by host showed two causes.

| version 0.6.0, seed 1: operations over 10 ms after the partition, and the longest | with a drain | without |
| --- | --- | --- |
| Between hosts that the fault never touched | 9,595; 33 ms | 45,938; 119 ms |
| To or from the returned rack | 80,584; 309 ms | 27,652; 222 ms |

- **The backlog overflowed queues that other streams share.** A link's window reacts to 20 ms of queue or to heavy loss, and the queue holds 3.3 ms. All links of a backend then lost packets, and lowered their windows.
- **A stream is ordered, so its new calls wait behind its own backlog.** A backend owes about 600 MB, which is half a second of its link. `healthy_latency_ms` exempts only the calls that overlap the fault.
  It reads less than that time only because the workload charges a deferred call to the oldest of its channel. No transport brings these calls to 50 ms.

So reports have a second figure, `untouched_latency_ms`, which also exempts the later calls of a host that a fault has hit. `healthy_latency_ms` is as strict as before.

## Design

A stream is late once it has had operations waiting, in its log or in its guest, for 30 ms and the time to repair two losses. The age of its log is no measure: a log of 1 MiB that is refilled from a backlog stays 10 ms old.
Each link has a `BacklogWindow` for its late streams, which queue probes confirm and keep at 0.5 ms of queue. Version 0.6.0 answers such probes, so nothing is negotiated.
It replaces the rule that limited a link when an overdue backlog moved to it.

A window for the whole host was not built. It sees neither a shared downlink nor another host's backlog, and a lossy link would hold its bytes.

| untouched operations over 10 ms after the partition, and the longest; one run each | with a drain, seeds 1 and 2 | without, seed 1 |
| --- | --- | --- |
| The pages' `RateController`, on top of the link's sustained rate | 30,607; 199 ms, and 37,798; 56 ms | 146; 37 ms |
| And the base round trip from pings, since a backend's first probes already wait in the queue | 8,056; 37 ms | |
| And the rate falls at once in proportion to the queue | 313; 39 ms, and 17,269; 37 ms | |
| **A window** | 371; 24 ms, and 18,206; 27 ms | 174; 37 ms |

With the window none of these follow the partition's end. They are lost packets, or [a burst that meets pages](#open).

I had wanted to reuse the pages' controller. It took 20 to 30 ms to answer a sudden queue, and its first rate flooded a link of 1.5 MB/s, so that a quiet peer waited 351 ms. A window has neither fault.

| rule | case, in ms | without | with |
| --- | --- | --- | --- |
| The base round trip is that of the last 200 ms of pings, not the least ever | The backlog of a pause, after the path has changed from 3 to 20 ms | 298 to 1,630 | under 200 |
| The link's timely bytes in flight add to the limit, and only light streams go first | Twelve closed loops fill a link, and one of them never becomes late | 717 | 215 |
| Turns of one frame, in place of whatever room there is | The same | 215 | under 200 |
| The target and the time until a stream is late cover the link's reorder window | A source of 140 Mbit/s with 60 ms of jitter: the worst p99 of 16 and of 24 seeds | 174 | 89 |
| Not kept: a stream stays late until it has not waited for 20 ms | The same | 215 | 222 |

`rack_fault_test.cc` has a small case at 1 Gbit/s. Untouched operations took up to 453 ms there, and now none takes over 10.3 ms, below which the workload logs nothing.

## Shares of the bottleneck

With the rules above, `healthy_latency_ms.max` with the drain rose from 309 ms to 510 in seed 1. I suspected the workload's retry queue, idle capacity or the drain's pages. Traces of each log's age and each link's bytes showed another cause.

The backends' eight links to the rack carried about 1.1 GB/s together, which fills its uplink. But one had up to 690 MB/s, while three stayed at their least limit of 32 MB/s for 400 ms, with 21 streams each. Operations spent up to 544 ms in those streams' logs.

The links had different targets. One whose first probes already waited in the queue had a base of 970 us in its `QueueEstimator`, in place of 310, and half of that base counts as noise. Its window's own base was 90 us too high as well.
It therefore grew at a queue from which the others retreated. Two rules correct that:

- The noise follows the window's base round trip.
- The target rises by up to 1 ms, with the square root of the waiting streams over the limit. An error in the base then changes a link's share, but does not starve it.

| `healthy_latency_ms.max`; one run each | seed 1 | seed 2 |
| --- | --- | --- |
| Neither rule | 510 | 433 |
| Not kept: the workload's retries take turns, of 32 calls and of 4 | 504, 483 | 399, 405 |
| The noise alone | 421 | 463 |
| The rising target alone, by up to 0.5, 1 and 2 ms | 480, 461, 287 | 313 at 1 ms |
| **Both, at 1 ms** | 198 | 225 |
| Not kept: both, without the square root, from 3,000 bytes a stream | 228 | 216 |
| Not kept: the same, by the limit alone and not by its streams | 223 | |
| Not kept: both, and turns of 32 calls in the workload | 235 | |

| seeds 1 to 6, in ms | 0.6.0 | neither rule | both |
| --- | --- | --- | --- |
| `healthy_latency_ms.max` | 295 to 339 | 413 to 559 | 198, 225, 208, 192, 235, 211 |
| Its p99.9 | 91 to 191 | 195 to 323 | 100 to 127 |
| Its p99 | 5.4 to 14 (seeds 2 to 6) | 2.0 to 3.7 | 4.7 to 12 |
| `untouched_latency_ms.max` | | 18 to 39 | 19 to 39 |
| Its p99.9 | | 4.5 to 7.4 | 6.9 to 8.2 |

The higher target lengthens the queue, and equal shares keep more streams late for longer. That probably explains the rise of the last row and of the p99.

## What bounds a returned rack's new calls

Traces of each link show the rack's downlink full, at 1.2 GB/s, from 25 to 40 ms after the partition's end until about 1 s after it. The backlog is therefore 1.2 GB, and a call that kept its order would wait up to that second.
`healthy_latency_ms` reads less, and has two kinds of slowest operation:

- **In the log.** About 210 MB of full logs take 175 ms of the downlink. Late detection of the partition's end and unequal shares added up to 60 ms.
- **In the guest.** A channel clears its backlog, is refused again, and waits for the guest's retries. A host cannot tell such a call from a retry.

Two changes address the first. A silent link is probed up to four times as often while many streams wait. And growth near the target is additive, by 1,000 bytes a round trip for each waiting stream, since growth in proportion
to the limit had preserved shares of 80 against 170 MB/s. The slowest link then had about 95. The two were not measured apart.

A smaller log shortens the first kind, and lengthens the second by more.

| `healthy_latency_ms` in seeds 1, 2, 3 and 5; one run each | p99.9 | max |
| --- | --- | --- |
| Before | 100 to 127 | 198, 225, 208, 235 |
| **Both changes** | 119 to 136 | 188, 190, 199, 199 |
| Not kept: every log of 512 KiB, without those changes | 57 to 72 | 443, 176, 240, 239 |
| Not kept: of 128 KiB, in seeds 1 and 2 | 20 | 414, 340 |
| Not kept: both changes, and a link's late streams share 8 MiB or 100 ms of its rate ([patch](late-streams-log-share.patch)) | 70 to 72 | 183, 135, 383, 397 |
| Not kept: the same with 80 ms, and logs of up to 8 MiB | 81 to 187 | 287, 261, 350, 496 |

The last two rows and the second end the run 11 s after its first step, with a warm-up of 0.5 s. So do the runs of [20 seeds](#twenty-seeds).

## Shallow buffers

Drawn rack faults showed that the window ignored loss. A buffer of 1 ms never reaches a target of up to 1.5 ms, so the backlog overflowed it to its end, and streams that no fault had touched timed out again and again.
Each link's least limit of 32 KB was a second cause. Three links held a queue of 2 ms at 0.5 Gbit/s, took it for another sender's, and raised their targets.

After three lost probes among about 32, each with a long queue, the target is at most an eighth of the longest queue seen, times its usual rise. The least limit is then one operation, and otherwise a link's part of 256 KiB.

| `rack_fault_test.cc`'s partition behind 128 KiB, seeds 1 to 6 | `untouched_latency_ms.max` |
| --- | --- |
| Before | 434 to 582 |
| The lower least limit, and a target of half the longest queue | 13 to 50 |
| The same, with a third or a quarter of the longest probe | 10 to 18; 10 to 14 |
| **An eighth, times the rise, after three losses** | 12 to 16 |

| not kept | why not |
| --- | --- |
| One lost probe counts as an overflow | With a random loss of 0.1%, some links of the large case lowered their targets and starved: `healthy_latency_ms.max` was 300 to 502 |
| An overflow cuts the limit by a quarter | With 30% of random loss and no floor on the target, the limit collapsed, and the backlog took 7 s. With floors and an eighth, 4 of 96 seeds of the test with jitter failed, against 1 |
| A least limit of one operation on every link | Beside pages on links of 0.25 Gbit/s, late streams took up to twice as long |
| No window above 1 MiB after an overflow | 18 of those 96 seeds failed. Counting half the reorder window in the lower target left none |

## Twenty seeds

The large case, with the fault on one rack from 3 s into the drain. The targets are 10 ms at p99.9 and 50 ms at most. All but the second row precede the page controller's shallower decreases.

| ms | `untouched_latency_ms.p999`; seeds within 10 | its maximum; seeds within 50 | `healthy_latency_ms.max`; seeds within 200 |
| --- | --- | --- | --- |
| Partition of 7 s | 7.1 to 18; 19 | 17 to 53; 19 | 186 to 396; 13 |
| The same, with those decreases | 7.5 to 19; 18 | 19 to 46; 20 | 181 to 433; 8 |
| Half of the packets lost for 7 s | 9.3 to 19; 16 | 21 to 59; 17 | 152 to 1,380; 4 |
| Loss of power | 2.4 to 7.4; 20 | 17 to 40; 20 | the same; 20 |

After the partition, most seeds lie within a tenth of the bound, so a few percent of the downlink decide them. The untouched p99.9 includes the returned rack's operations under 10.3 ms.

Four slow seeds of the loss were faster in the build before this work, and two were with a least limit of 32 KB. I took that for the cause. With it, 20 seeds took 84 to 1,083 ms, and 2 were within 200, so the choice of seeds had misled me.
No 20 seeds of the earlier build were run, so a regression under loss is not excluded.

On kernel queues, `tools/fabric.py` ran `rack_fault_test.cc`'s fleet with a drain, links of 1 Gbit/s and buffers of 512 KB, in three seeds. The machine's load average was 70 to 105.

| ms | untouched p99.9 | untouched maximum | healthy maximum |
| --- | --- | --- | --- |
| No fault | 7.4 to 29 | 14 to 60 | the same |
| Partition of 3 s | 16 to 24 | 30 to 44 | 294 to 363 |
| Half of the packets lost | 14 to 30 | 30 to 51 | 299 to 413 |
| Loss of power | 7.4 to 13 | 14 to 20 | the same |

## Noisy paths

On 94 machines, of which some lost 50 to 60% of their CPU time, operations took minutes, where 0.6.0's took under a second ([time-tables.md](time-tables.md)). No simulated case had shown it.
A trace showed round trips of 20 to 50 ms and a standing delay of 10 to 20 ms that no limit changed. The limit hovered at 10 to 50 KB, about the link's ordinary load, so a late stream never caught up.

| the same machines, one run each | operations' p99.9 / longest, ms |
| --- | --- |
| 0.6.0 | 289 / 885 |
| The limit follows the delay alone | 4,899 / 61,209; 199,716 / 201,097; 33,018 / 38,161 |
| No limit | 250 / 612 |
| A least limit of 32 KB for each ms of noise beyond the first | 579 / 1,911 |
| **128 KB** | 178 / 614; 212 / 867 |

So a noisy path has little protection from a backlog, as in 0.6.0. Two exceptions came from the simulator afterwards, and have not run on those machines. A long quiet path's allowance of half its round trip is no noise:
quiet peers waited 211 to 268 ms. And the least limit is off for about 100 probes after an overflow, since a link of 4 MB/s jitters by its own frames. In the trace, 4 of 2,220 links overflowed.

Probes that leave in one burst have the same delay and lower the measured noise, so a path whose delay only wanders can still starve a late stream.

## Open

When the backends' traffic triples while pages fill a downlink, pages take about 15 ms to yield, and the queue overflows after 6. Each such burst delays 5,000 to 25,000 operations by 20 to 60 ms, with or without a fault.

A buffer that holds half a round trip still overflows: with 128 KiB and 2 ms, untouched streams waited 52 and 91 ms in two seeds. The window is not paced.
Where pages overflow a shallow buffer, late streams lower their target too, and can take longer than before: 655 against 401 ms in the worst of 20 drawn cases.
