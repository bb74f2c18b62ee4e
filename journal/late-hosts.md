# Why a source sends less than a bare copy

## Problem

On 94 machines a healthy source sent at 0.6 to 0.8 of a bare TCP copy, and one that lost 45% of its CPU time set the drain's time ([time-tables.md](time-tables.md)).

The trace ran on 24 such machines: ten sources with 8 or 11 GiB of random bytes, ten destinations, three backend hosts and etcd, with Relay's traffic and no LTO. [A patch](late-hosts-trace.patch) for commit 62583d35
records the rates, and what each batch waits for. It can change a rule every few seconds, which compares rules on the same machine at nearly the same time. A **late** source loses 45% of each core to a real-time process,
in pauses of about 10 ms. The machines lost up to 38% more to other tenants, differently in each run.

There are three causes, and one is repaired.

## 1. A bare copy fills the queue

| bare TCP from each of ten sources | MiB/s, mean | a ping on that path: median, ms | pings lost |
| --- | --- | --- | --- |
| Beside the channel traffic: one stream | 198 | 4 to 11 | |
| Four streams to one host, which is how the limit is measured | 268 | 6 to 19 | over 5% on six paths |
| One stream to each of four hosts | 400 | 9 to 23 | |
| With no other traffic, into new memory: four streams | 341 | 7 to 19 | 0.3 to 13% |
| The same, paced at 200 MiB/s | 196 | 2 to 6 | none on nine paths |
| The drain itself | 190 | 4 to 7 | |

So the limit is a rate at which this network drops channel packets. Pages give up a part of it by design. A batch waited for its rate 60% of the time, for acknowledgments 22%, for a page thread 14%, and for a handoff 2%.
Half of the cores idled. The rate fell about once a second, and the window was full in 70% of the rounds.

Each rule below ran in slots of 3 s on all ten sources. A cell is one run: the geometric mean of the sources' rates over their own rates with today's rules. Differences under 10% are noise.

| rule | rate | probes' median round trip, ms, from that of today's rules |
| --- | --- | --- |
| No holds for handoffs | 0.99 | 10.0 to 9.8 |
| Two connections in place of up to 12 | 1.00 | 10.0 to 9.7 |
| No affinity of huge pages to connections | 0.98 | 10.0 to 10.1 |
| Batches of 4 ms | 1.09, 1.08 | 10.0 to 10.8, 8.1 to 8.6 |
| No pacing within batches | 1.12, 1.05 | 13.8 to 12.6, 8.1 to 7.7 |
| Twice the window | 1.04, 1.06 | 8.1 to 9.4, 6.8 to 9.0 |
| Three times | 1.13 | 13.8 to 15.4 |
| Twice the window, and a rate counts as used from half | 1.13, 1.12 | 10.0 to 10.1, 8.1 to 10.1 |
| A target of 5 ms more | 1.16 | 13.8 to 13.3 |
| Twice the window, and a target of 3 ms more | 1.24 | 8.1 to 10.5 |

None was kept. The larger gains lengthen the queue, and the rules that they loosen protect shallow buffers on real networks. I had expected the window or the number of connections to be the cause. **Both were wrong guesses.**

## 2. Freeing memory stops these machines' network

The trace showed the probes of each source stop for about 130 ms, once in two seconds. These virtual machines report free pages to their hypervisor every two seconds, and a source frees each guest that has left.
A program that only frees 213 MiB/s, with no Cutover and no other traffic, raises its machine's ping p99 from 3 to 7 ms to 68 to 130 ms, on nine or ten of ten machines. A bare copy frees nothing, so the limit omits this.

| sources | runs | MiB/s with today's rules | operations' p99 during the drain, ms | before it |
| --- | --- | --- | --- | --- |
| Free each guest | 3 | 188, 186, 169 | 161, 129, 104 | 32, 42, 23 |
| Never free it | 2 | 206, 208 | 37, 31 | 24, 20 |

That is an eighth of the rate, and **most of what a drain adds to the p99** on these 24 machines. Holding the memory until the source is empty was not built. A host on bare metal would gain nothing. Hosts that share a machine
would need twice the memory, and the [memory account](memory-account.md) would need a further kind of reclaimable page. Turning the reporting off is a setting of the rented machines, which was left alone.

## 3. A late source's rate grew too slowly

A late loop spaces its probes up to 20 ms apart, and a noisy path needs twelve for a round. So a late source had 4 or 5 rounds a second, and a healthy one 40. Each round adds about 0.7 MB/s. Once noise had ended slow start,
paths stayed at 30 to 60 MiB/s for most of a minute, with one decrease in ten seconds. Such a source waited for its rate 70% of the time, and sent 126 to 170 MiB/s, mostly over several paths. Its bare copies had 132 to 239 to one host, and 198 to 359 to four.

| rule, in slots of 7 s on ten late sources | rate | probes' median round trip, ms |
| --- | --- | --- |
| Before | 1 | 16.1 |
| Probes up to eight times as often | 1.05 | 17.1 |
| That, twice the window, a rate that counts as used from half, and 30 ms of lateness made up | 1.13 | 19.9 |
| One increase for each 40 ms of a round | 1.35 | 20.3 |

More probes bring more decreases too. The last rule would also apply to a slow link, whose rounds are long for a good reason. So the rule that was kept counts only the host's own lateness:
**on a noisy path that is empty, a round takes one more increase for each 20 ms by which the loop was late**, as long as the rate counts as used. Slots could not show its gain (1.04), since the next slot inherits the rate.

Whole drains, alternated, with three late sources of ten:

| | drain, s | late sources' mean, s | operations' p99, ms | longest, ms |
| --- | --- | --- | --- | --- |
| Before | 74, 56, 64 | 53 | 91, 114, 110 | 474, 567, 523 |
| A first version, on any path | 55, 53, 84 | 51 | 112, 102, 87 | 430, 439, 417 |
| Before, 20 minutes later | 81, 71, 62 | 56 | 108, 106, 108 | 545, 643, 545 |
| **The rule** | 59, 51, 60 | 46 | 104, 121, 98 | 409, 441, 402 |

The last source lost a further 17% of its CPU time in the run of 84 s, and 23 and 14% in those of 81 and 71. Without those, the rule's gain for a late source is about 11%.

The simulator has the same defect. Its source loses 45% of its time, and each cell has the median and the worst of 12 seeds.

| case | before | first version | **the rule** |
| --- | --- | --- | --- |
| 2.5 Gbit/s, `--noise 4ms`: drain, s | 37, 59 | 21, 34 | 22, 29 |
| The same with 2 ms | 14.5, 25 | 12.3, 16 | 12.4, 18 |
| The same with channel traffic and a second source | 20, 28 | 21, 27 | 21, 23 |
| The source fills its link of 1 Gbit/s: operations' p99, ms | 32, 38 | 40, 50 | 39, 52 |
| It fills 300 Mbit/s, with 2 ms of noise | 100, 110 | 122, 141 | 108, 121 |
| Two sources fill an uplink of 1 Gbit/s: drain, s | 22.5, 25 | 23.5, 31 | 24.7, 32 |

**The cost** is in the last three rows: a late source that already fills a link reaches the allowed queue more often. Steps of 40 ms, steps only after a second without a decrease, only in rounds of over 150 ms, or only without a full window
all kept most of that cost. On one machine, `rack-drain` with 15 sources on 12 cores had a stall p99 of 11.5 to 21 ms with the rule and 8.8 to 19 without, in six alternated runs each, with means of 16.7 and 14.9.

## Open

- Four destinations carry 1.5 times what one does, since the tunnel's limit is partly for each pair. The scheduler tries a second one only for a source that is slower than the others, and a source whose loop was late in the last
  two seconds only below a quarter of their rate. That may be why some stay on one slow path. It was read from the code, and not traced. Spreading always would separate the peers.
