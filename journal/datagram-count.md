# Fewer messages, and less work on the loop

## Problem

At [line rate](line-rate.md) a host's loop had 0 to 25% of headroom, a backend could not send 6 million notifications a second, and the racks' stalls were longer than in 0.6.0.
Figures are from 12 cores of a Xeon VM whose other cores ran compilers, with TLS, an MTU of 1,500 and no link-time optimization. Its speed drifts by a third within minutes, and it has no performance counters.

**A wrong diagnosis came first.** `line-rate-in` had a p99 of 5 s with a loop that was 60% busy, and I blamed the late streams' window. Switching that off changed nothing.
The loop waited 25 to 45% of the time behind compilers in the idle scheduling class: with autogroups, that class counts only within one session. With a higher weight for the daemons' groups, the p99 was 4 ms.

## The roofline

| for one operation | budget | floor | before | after |
| --- | --- | --- | --- | --- |
| The sender's loop, a write of 4 KiB at 2.5 GB/s | 1.64 µs | 0.27, to store a page that another core has read | 1.35 to 1.45 | 1.24 to 1.57, with its idle time spent on smaller batches |
| The receiver's loop | 1.64 | 0.5, its copy | 1.25 | 1.08 |
| The sender's I/O threads, together | 6.5 | 2.0, the bare probe | 3.6 | 2.4 to 3.0 |
| The sender's loop, a notification at 6 million a second | 167 ns | not computed | 161 to 222 | 150 to 179 |

## What each change gained

| change | measure | before | after |
| --- | --- | --- | --- |
| **Records share a message.** Their fragments are even, and the last is padded | Messages that all sockets received in `line-rate-out`; the I/O threads' µs a write | 1.09 million; 3.55 | 0.33 million; 2.9 |
| **The recorder takes an acknowledgment's calls as a run,** and the guest draws 32 arrivals a pass | A notification, ns; the knee's p99 in three pairs, ms | 184; 407, 679, 663 | 166; 41, 36, 161 |
| **A program builds its write in the log's buffer** | A model of the loop with two readers, ns a write, of which 210 are other work | 660 to 700 | 460 to 500 |
| **Payloads' counts lie together** | Their three functions' share of the loop, behind a backlog | 10.1% | 7.0% |
| **A frame's later writes are prefetched** | Reading headers and grants, as a share of the receiver's loop | 13.9% | 8.8% |

The recorder did most for the knee by its baseline: that cost a fifth more for half a second, and the backlog then lasted into the measurement.

The journal had put padding at 6% of the wire. Even fragments, rounded up to 32 bytes, bring that to about 1%, and a message takes no more than 3%.
One record of 64 KiB would need none, but each lost fragment would then lose five packets.

| not kept | result |
| --- | --- |
| In the model: non-temporal stores in place; prefetching for writing; readers that demote the lines | 630 to 650 ns; 470 to 510; 470 to 480 |
| Prefetching the streams of a backend with 100 peers | The call fell by 4.5% of the loop, and the second look-up took 6.9% |
| Loading a cookie by words, where 22% of the samples waited for the store buffer | The wait moved to the next cache misses |
| Sharding the loop by VM | Not built. The sending cases have one VM, and the receiver's loop is not the limit |

## Probes

A probe of the page rate and its reply each had a second datagram, to wake a host that batches. A sample excludes the wait in a socket, so the wake-up only makes it arrive sooner.

| option | result |
| --- | --- |
| Probes ride in the next batch | Not built. Behind 80 other links' packets, a probe would measure their system calls |
| No wake-ups | Half of the datagrams. With two hosts a rack and a round trip under 0.1 ms, the stall's p50 over its baseline was 1.59, 1.48 and 1.74, against 1.39, 1.46 and 1.55. No CPU time was saved there |
| **None from a round trip of 1 ms** | Chosen, for machines on which a packet costs 30 µs. It was not run on those |

Acknowledgments already ride on a link's other frames. Holding one for a later frame would add to its operation's latency.

## The racks' stalls

The cause of `fabric-rack`'s 18% was not found.

- With two hosts a rack, 0.6.0's stall p50 was 1.43, 1.38 and 1.59 times its baseline, which is the same as above. With [35 saturated hosts](scheduling.md#a-loop-that-stayed-in-sched_batch) the ranges overlap too.
- In the simulator the p50 stays at 0.96 to 0.98 ms with 0.6.0's decrease of the page rate, without weights, with a lower target delay and with slower growth.
- A trace of every callback that took over 0.15 ms found only the drain's reports, about 0.2 ms once or twice a second.
- On 32 cores, switches for the rate's new rules, compression and the receiver's feedback were lost in the noise of up to 200 s of stolen time. The quietest runs had a p50 of 1.49 to 1.66 ms, against 1.38 to 1.63 for 0.6.0.

A lone exchange took 0.18 to 0.19 ms and 170 to 186 µs of CPU time, against 0.19 and 180 to 204 in 0.6.0.

## All changes together

Release builds of commits 202f3edd and 4d4003bf alternate on a VM with 32 EPYC cores. The later one also has new rules for late streams and for peers' writes.
The VM waited for its host for 2.2, 1.3 and 0.1 s in the passes before, and for 0.7, 0.0 and 0.1 s in those after, which favours them. No run had a violation.

| ms, in the order of the passes | target | before | after |
| --- | --- | --- | --- |
| `line-rate-in`, p99 | 5 | 67, 1,258, 11 | 2.4, 2.3, 2.3 |
| `line-rate-out`, p99 | 5 | 1,015, 348, 21 | 81, 4.0, 9.3 |
| A backend sends 6 million notifications a second, p99 | 10 | 212, 499, 17 | 89, 1.2, 7.0 |
| It sends 2 million to 2,500 guests, p99 | 10 | 61, 121, 6.4 | 26, 4.8, 6.5 |
| `line-rate-drain`, longest stall | 20 | 21, 16, 8.0 | 35, 12, 16 |
| `line-rate-backend-moves`, longest stall | 20 | 7.3, 20, 8.8 | 25, 7.1, 15 |
| its longest operation | 20 | 24, 405, 24 | 256, 15, 166 |

The moves did not gain. Their longest operation was due to [a limit on the send logs](bugs/bug-log-limit-outlasts-its-use.md).

## What stands in the way

- **A backend's writes.** Its loop is 75 to 95% busy, and two fifths of that is the wait for the lines of a page that another core has read. A pause of 3 ms then costs the p99.
- **A backend's notifications.** The loop's profile is flat, and a third of it is the benchmark's guest. At 150 ns of 167, a slow minute of the machine builds a backlog.
