# No delay starves a late stream

## Problem

The [late streams' window](late-streams.md) followed the delay alone, and starved streams on machines whose delay it had not caused. A least limit that grew with the measured noise cured one run.
It failed when the probes of a burst had the same delay, and was off after lost probes.

`HostNoise` gives simulated hosts pauses that receive timestamps do not show, and a log-normal delay that wanders. Alone it delayed a backlog's end by up to 3.9 s. With 5% loss, as pings showed on real sources,
operations took up to 4.2 s. Waits of minutes were not reproduced.

## Why no estimator suffices

A sender cannot tell a delay that it causes from one that it does not, except by changing its rate. So the rule needs an explicit rate, and an exit when yielding changes nothing.
Receiver credits were not built: the bottlenecks here are a rack's downlink and the sender's own link, which no receiver sees.

| design | result |
| --- | --- |
| A guaranteed rate that doubles in 25 ms while it exceeds the delay's limit | One busy link's guarantee exceeded its fair share, so it doubled until the rack's downlink overflowed: untouched streams waited 88 ms |
| It doubles with the integral of the excess delay, at the least limit only ([patch](late-streams-growing-guarantee.patch) on the window of 3726602d, as a sketch: its caller differs) | Good under noise. But a limit of rate times round trip feeds on its own queue, and stayed at a full buffer on slow links |
| The same, and it falls to a quarter of the delivered rate after six doublings | It overshot by orders of magnitude in the fluid model, and closed loops waited 880 ms |
| A fixed guarantee, and no limit for a second once that integral is large | A base round trip from before a change of path kept the window off for good: 1,125 ms |
| **The same, but a steady excess becomes the base** | 200 ms in that case, and under 200 with a threshold of 25 ms at 10 ms in place of 30 |

The guarantee is 1.125 times the link's rate before it had late streams. Only the congestion window lowers it, or ends a suspension.

| one stream of 11 MB/s, in ms | before | after | no limit |
| --- | --- | --- | --- |
| Noise and 5% loss: the longest operation of each of 16 seeds, least and greatest | 292, 4,187 | 208, 1,100 | 224, 750 |

That row precedes the last two rules below.

| further rule | reason |
| --- | --- |
| A window with no probe in flight has room | Its limit can fall below the bytes since the last probe, which nothing would confirm |
| A stream with a full window counts as late beside a late one | It replaces the rule that added timely bytes to the limit, with which one closed loop filled the queue |
| Three lost probes still make an overflow | With one, random loss gave links shares of 22 and 230 MB/s |
| The excess must last six round trips | On a link of 25 MB/s, the queue of one suspension caused the next |
| The gain of 1.125 | At 1, a backlog need not end |

One formula now grows and shrinks the limit. The window has 15 constants in place of 19, so the aim of a much simpler rule is missed.

`SeededBacklogTest` failed in 2 of 200 seeds. In the one that was traced, jitter had raised the target to 7 ms in a buffer of 8, and the limit stayed at 1.0 to 1.2 MB on a path that holds 0.7.
The second design above passed all 200. The last was run on the test's 16.

## Where a returned rack's calls wait

I traced the rack's downlink by kind of traffic in three seeds. It is full within 20 to 40 ms of the partition's end. Pages take 1 to 2% of it for the first 300 ms and 3 to 10% later, so they are not the cause.
The backlogs of other racks' guests take 20 to 40% at first. The full logs therefore need about 200 ms, and the whole backlog a second. A call that keeps its order cannot be faster.

Serving the shortest backlog first would end most streams' waits sooner, but not the last one's. It was not built, since closed loops would starve each other.

Untouched streams wait longest when pages overshoot a link by 5 to 10% for 20 to 60 ms, which happened as attempts toward the cut-off rack restarted.

| 20 seeds, in ms | untouched p99.9; seeds within 10 | untouched maximum; seeds within 50 | healthy maximum; seeds within 200 |
| --- | --- | --- | --- |
| Partition of 7 s | 6.6 to 15; 18 | 16 to 53; 19 | 190 to 703; 3 |
| Half of the packets lost | 4.8 to 161; 17 | 16 to 823; 17 | 142 to 1,522; 1 |
| Loss of power | 1.9 to 4.2; 20 | 16 to 40; 20 | the same; 20 |

The build before this work took 229 to 344 ms in the last column for the partition's seeds 1 to 4, and 266 to 849 for the loss. In the one slow seed of the loss that was examined, the slow calls' receiver was being copied to the lossy rack.

On kernel queues, `tools/fabric.py` ran `rack_fault_test.cc`'s fleet with a drain, links of 1 Gbit/s and buffers of 512 KB.

| ms | untouched p99.9 | untouched maximum | healthy maximum |
| --- | --- | --- | --- |
| Partition of 3 s, three seeds | 5.8 to 6.0 | 11 to 20 | 312 to 346 |
| Half of the packets lost, two seeds | 4.3, 4.4 | 9.2, 17 | 385, 359 |
| Loss of power, two seeds | 4.2, 4.3 | 20, 11 | the same |

## After the pages learned to pause

The same large case, seeds 1 to 20. The wait of 0.8 s under loss was gone before this work, probably since e88f435a stopped slowing a moving VM's peers for loss toward its destination.

| in ms | untouched p99.9; seeds within 10 | untouched maximum; seeds within 50 | healthy maximum; seeds within 200 |
| --- | --- | --- | --- |
| Partition, at 62583d35 | 8.1 to 28; 11 | 20 to 86; 19 | 197 to 1,196; 2 |
| With a [small first window](page-pacing.md#a-base-round-trip-inside-a-queue) | 7.5 to 22; 9 | 16 to 61; 19 | 193 to 742; 1 |
| **And a [pause](page-pacing.md#a-pause-at-a-sudden-queue)** | 6.8 to 9.6; 20 | 16 to 40; 20 | 211 to 451; 0 |
| Half of the packets lost, at 62583d35 | 4.5 to 12; 19 | 16 to 40; 20 | 128 to 1,505; 1 |
| **With both** | 4.4 to 5.0; 20 | 16 to 40; 20 | 275 to 1,302; 0 |

Fewer VMs had moved by the runs' end: 82 against 91 after the partition, and 85 against 97 under loss, with a range of 48 to 119 between seeds. Six further seeds of the loss moved 95 against 94, and 9.8 against 9.7 GiB, so that may be chance. I did not trace it.

The last column is bound by the link. Whatever the order of service, the last stream ends its backlog after all backlogs' bytes over the link's rate, and a call that was issued at the partition's end waits that long in it.
In the large case that is 1.2 GB, or 1 s. In `rack_fault_test.cc`, a count of each queue's bytes in three seeds showed the rack's downlink at 91 to 100% from the first 20 ms, and then the backend's own link, with no gap for the 600 ms that I examined.
About 45 MB of that exceeded the ordinary load, which is 0.36 s of the link. The longest new call read 0.26 to 0.28 s, since the workload charges a deferred call to the oldest of its channel. Only a call that overtakes its stream could be faster.

## Twice a link's capacity

Bursts of 1 s offer about twice a receiver's link to six VMs, from 2 to 8 backends, with buffers of 4 MiB. The figures are the same before and after, within a tenth, but for the quiet VMs' maximum.

| link | the flood's longest operation, ms | quiet VMs' p99, ms |
| --- | --- | --- |
| 400 Mbit/s | 1,093 | 66 |
| 1 Gbit/s | 1,141 | 38 |
| 2.5 Gbit/s | 1,366 | 14 |

Goodput holds, but quiet VMs wait for the whole buffer: the flood fills it before its streams are late. The window then takes part of that queue for its base. A base from the congestion window's longer history did not change the p99.
