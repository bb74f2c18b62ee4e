# Reordering and congestion

## Problem

On [real machines](real-machines.md#version-030), a link at 140 Mbit/s with 60 ms of jitter backed up for seconds. Nothing limited a link's bytes in
flight except after an outage, and each gap was reported at once.

The simulator got an egress queue with a rate and a size. In the scenario, one backend writes to 40 guests on one host over a round trip of 2 ms. A "full" link carries
6,000 writes of 2 KB, 20,000 notifications and 1,000 ring requests a second at 140 Mbit/s. An overload is three times 4,000 writes for 500 ms, about 1.6 times the link.
Jitter is uniform, in each direction. These link settings were patched in for the measurements, and are not scenario keys; `congestion_test.cc` has smaller cases.

## Each part alone

Latency of an operation in ms, p99 and longest, in the simulator. Each is the mean of five seeds.

| link | 0.3.0 | reorder window | congestion window | **both** |
| --- | --- | --- | --- | --- |
| Full, no jitter | 5 / 6 | 5 / 6 | 5 / 6 | 5 / 6 |
| Full, 5 ms of jitter | 3,656 / 3,665 | 12 / 15 | 230 / 588 | 12 / 15 |
| Full, 30 ms | 5,685 / 5,697 | 53 / 63 | 216 / 462 | 53 / 63 |
| Full, 60 ms | 6,697 / 6,708 | 107 / 122 | 6,751 / 6,756 | 107 / 122 |
| Full, 30 ms, toward 8 hosts | 2,704 / 4,335 | 61 / 73 | 488 / 919 | 61 / 73 |
| Full, 30 ms, and 2% loss | 5,984 / 5,998 | 182 / 327 | 496 / 693 | 198 / 334 |
| 4 guests, bursts of twice 250 Mbit/s into a queue of 100 KB | 661 / 724 | 803 / 833 | 102 / 118 | 102 / 118 |
| Overload, queue of 100 KB | 1,189 / 1,192 | 1,220 / 1,223 | 856 / 861 | 856 / 861 |
| Overload, queue of 3 MB, toward 8 hosts | 1,728 / 2,183 | 1,607 / 1,840 | 700 / 877 | 700 / 877 |
| Overload, 30 ms of jitter | 4,611 / 4,620 | 1,210 / 1,224 | 1,362 / 1,387 | 1,030 / 1,034 |
| No bottleneck, 1% loss, round trip 10 ms | 26 / 50 | 24 / 51 | 24 / 51 | 24 / 51 |
| The same at 5% | 66 / 103 | 60 / 107 | 60 / 107 | 60 / 107 |
| No bottleneck, 30 ms of jitter | 48 / 64 | 53 / 62 | 152 / 195 | 53 / 62 |
| No bottleneck, 2% loss and 5 ms of jitter | 18 / 66 | 31 / 81 | 19 / 74 | 31 / 81 |
| The round trip jumps to 150 ms for 2 s | 283 / 410 | 209 / 234 | 209 / 234 | 209 / 234 |

The reorder window cures the collapse, and the congestion window only helps where load really does not fit. There the median gains most: 123 ms became 17 with the queue of 100 KB,
and 556 became 71 toward 8 hosts, since the backlog now waits in the busiest streams' logs and not in front of everything.

**A link with both loss and jitter, and capacity to waste, is slower**: 18 ms became 31. A lost frame now waits out the reorder window, and the spurious copies used to hide some losses.

The last row comes from two other changes. An outage starts after 200 ms of silence, not 40, since holding operations costs nothing only once the bound is broken anyway.
And a timeout repeats nothing while the latest ping took longer than the stream has waited. The cap of 40 ms on a timeout's margin now yields to measured reordering.
Those were the suspects for two slow runs under CPU steal. That was not reproduced, so whether it is fixed is unknown.

## The transport turned reordering into loss

Real processes ran in a network namespace, with `tbf` at 140 Mbit/s on its loopback for both directions and 4,000 or 4,500 writes a second. This kernel has no `netem`, so the
jitter was patched into the injected delay. I had expected the simulator's result, and at 60 ms got seconds again. Without TLS it was 140 ms.

- OpenSSL's replay check drops a DTLS record that 64 others have overtaken, and I found no option for it.
- The reassembler held one record, so at an MTU of 1,500 interleaved fragments lost nearly every large packet.

Longest operation in ms, the range of two to seven runs. Each row adds to those above, unless it was not kept.

| change | 30 ms | 60 ms | 30 ms, MTU 1,500 |
| --- | --- | --- | --- |
| 0.3.0 | 6,963 to 7,125 | 8,093 to 8,638 | The run fails |
| Both windows | 80 | 2,335 to 5,896 | The run fails |
| The reassembler holds several records | 78 to 1,146 | 1,967 to 5,055 | 1,483 to 2,606 |
| Not kept: no urgent flushes for bulk data on such a link | 78 to 79 | 1,953 to 2,269 | 2,147 to 5,759 |
| **Hold the records that would push a late one out of the replay window** | 79 to 80 | 134 to 139 | 81 to 83 |

The new pings had a side effect. They made a host's typical round trip converge within a second, which lengthened its batches: on a clean link of 10 ms, the p99
rose from 12 ms to 17. Leaving them out restored that, but a link with jitter then sent six times the packets, and at 60 ms took over 4 s again. Allowing 2,048 packets to overtake one, in place of 256,
gave 254 ms toward one host and 2.3 s toward four. So pings count only on a link that reorders by over 10 ms, and the distance is 1,024.
A host with one such link among many fast ones keeps short batches, and is nearer those last figures.

| real processes, p99 in ms, three runs | 0.3.0 | after |
| --- | --- | --- |
| No bottleneck, round trip 10 ms | 12, 12, 11 | 12, 12, 12 |
| 1% loss | 44, 33, 37 | 26, 25, 32 |
| 5% loss | 81, 85, 98 | 87, 98, 66 |
| Bursts into a queue of 100 KB | 153, 131, 145 | 104, 112, 104 |
| Overload, queue of 1 MB | 1,996, 2,030, 1,894 | 1,086, 1,049, 965 |
| Overload, queue of 3 MB, toward 8 hosts | 3,188, 3,523, 3,523 | 1,225, 1,225, 1,158 |

In eight alternating runs of `channel_benchmark`, the median was 18.1 million notifications a second before (15.5 to 21.8) and 17.4 after (14.7 to 22.4), and a lone
round trip was 1.18 times the bare one in both. The machine was noisy, so a cost of a few percent is not ruled out.

## What counts as congestion

Channel traffic does not adapt, so a needless limit is as bad as the collapse: on a full link, one wrong reduction cost seconds. The window therefore starts without a limit, and each rule below
removed a kind of wrong reduction. Figures are the p99 in ms in the simulator, each row its own comparison.

| rule | case | without | with |
| --- | --- | --- | --- |
| The first reduction needs two rounds of loss | Full, 60 ms of jitter | 3,590 | 105 |
| The limit is removed when the reorder window doubles, since late bytes had counted as lost | Full, 30 ms, 2% loss | 460 | 166 |
| Loss at a rate that the link has just delivered is random, and is subtracted | 20% loss, 10,000 writes a second | 2,918 | 213 |
| Not kept: subtract the average of all loss | Bursts into 100 KB | 94 | 769 |
| Heavy loss is a sixth, not a quarter | Bursts into 100 KB | 252 | 92 |
| The queue is judged at each pong by the least of four, not once a round | Overload toward 8 hosts | 992 | 700 |
| Not kept: a timer that reports a gap when the reorder window ends | 2% loss, 5 ms of jitter | 31 | 30 |

Loss of 20% is not exotic: a full packet is 12 datagrams at an MTU of 1,500, so 2% of them is enough. Judged once a round, a deep queue reached 541 ms, because rounds double with it.

Pings confirm bytes, and acknowledgments do not, so a receiver in a handoff holds none of the window. A ping carries its sender's byte count, and every earlier version echoes a field that it does not know.
So the sender keeps no list of pings, and the window works toward those versions, without the loss signal.

## Results of reads

I had overlooked them. They still used go-back-N, outside any window: on a full link with 30 ms of jitter, each page that was read crossed it 2.8 times, although the reader already held the
later results. With large results inside the window it was 2.2 times. Now a duplicate fetches only its own results, and it is under 1.2.

Fetching through the list of lost operations doubled the p99 at 5% loss (55 to 119 ms), since gap reports replaced the fetch or moved past it. It has its own cursor.
