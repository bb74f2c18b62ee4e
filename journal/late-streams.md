# Late streams yield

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

## Open

When the backends' traffic triples while pages fill a downlink, pages take about 15 ms to yield, and the queue overflows after 6. Each such burst delays 5,000 to 25,000 operations by 20 to 55 ms, with or without a fault.

Four of six seeds still break P5. In five, the slowest operation starts within 50 ms of the partition's end, when about 170 streams have a backlog and the links reach only 0.8 GB/s.
Full logs of 1 MiB for all of them would take 160 ms of the uplink. A smaller log for a late stream was not tried.
