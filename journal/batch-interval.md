# One rule for the flush interval, and one signal of contention

## Problem

In `fabric-rack`, an operation cost 20 to 24 µs of CPU time. A host there has four or five links, so [the policy](batching.md) charged it
50 µs a flush, and it sent about one packet and woke about once for each operation. The policy had grown a term for each benchmark, and five places
each had their own test of whether a core was contended: late wake-ups, the wait per flush, a slow yield, a wake-up over 1 ms late, and run-queue time over run time.

| | before | after |
| --- | --- | --- |
| Constants of `BatchPolicy` | 14 | 7, and 2 that moved to the loop |
| Constants of the contention tests, outside it | 7 | 2 |
| Tests of contention | 5 | 1 |

## Rule

The signal is the thread's mean run-queue delay per timeslice, from `/proc/thread-self/schedstat`: the smaller of two samples of 20 ms.
It excludes a hypervisor's delays, which the late wake-ups had to be corrected for.

The interval is the largest of 160 µs, a twelfth of the round trip and 12 run-queue delays, but at most 80 µs for each active link beyond the first.
It counts from the end of the flush, so the flush's cost needs no estimate. A saturated loop takes at least 500 µs.

I first meant to use four times the flush's cost. That diverges wherever the cost grows with the batch, as with 750 links or heavy traffic, and was not built.

## Measurements

Each row is one run on a fresh 32-core machine. Latencies are p50 and p99 in ms. Steal is the CPU time that the outer host withheld.

| `fabric-rack` | CPU per operation, µs | warm-up latency | steal, s |
| --- | --- | --- | --- |
| Before | 24.3 | 0.18, 0.42 | 48 |
| A base interval of 270 µs | 8.3 | 0.73, 1.29 | 0 |
| 210 µs | 10.4 | 0.68, 1.16 | 0 |
| 200 µs, and a read after a flush of 80 µs in place of 200 | 11.2 | 0.68, 1.16 | 2 |
| **160 µs**, likewise | 11.1 | 0.55, 0.97 | 1 |

No interval gives both 10 µs and a p99 under 1 ms. The profile, taken on a busy machine, is flat: of a host's time, `sendmmsg` takes 35%, sleeping and waking 12%, receiving 15% and the guests 12%.
Three fifths of that `sendmmsg` is the softirq that runs the emulated routers and the receiver's stack on the sender's core.
Ticks aligned across hosts would make every operation take two to three intervals, and were not built.

| other rows, with a base of 200 or 210 µs | CPU per operation, µs | stall | steal, s |
| --- | --- | --- | --- |
| `quarter-rack`, before | 16.3 | 1.83, 16.6 | 29 |
| A read after a flush of 200 µs | 9.7 | 1.44, 2.30 | 0 |
| **After one of 80 µs** | 10.1 | 1.13, 1.50 | 0 |
| `rack-drain`, before | 9.7 | 24.8, 106 | 34 |
| 12 run-queue delays, with no bound for each link | 9.6 | 17.1, 29.8 | 1 |
| **With the bound** | 10.0 | 16.0, 34.9 | 3 |
| 18 delays | 9.6 | 19.0, 43.0 | 20 |
| `fabric-heavy-traffic`, before | 2.7 | 5.7, 12.0 | 4 |
| No bound for each link | 1.5 | 4.2, 9.7 | 0 |
| The same, with no interval for a saturated loop | 1.7 | 5.0, 17.5 | 3 |
| **With the bound** | 1.9, 1.9 | 4.5, 14.6; 5.4, 13.9 | 0, 4 |

I expected the bound for each link to cut the tail of a drain on three cores, where the loop waits behind its own page threads and a longer interval relieves nobody. These runs do
not show that. It stays because it is also what exempts a lone exchange.

## A round trip of 4 ms

On rented machines an operation had taken 8 ms on a round trip of 3 to 4. To reproduce that, each host of `fabric-rack` got a forwarder in user space that delays
each packet by 0.85 ms, on a busy machine. The figures are medians of the warm-up, in ms.

| | bare ping | operation | CPU per operation, µs |
| --- | --- | --- | --- |
| 0.4.0: 15% of a measured round trip that includes the batches | 4.4 | 6.1, 6.1 | 5.6, 6.0 |
| **A twelfth** | 4.6 | 5.1, 5.2 | 8.0, 8.6 |

That is 1.1 round trips against 1.4, so it reproduces only part of the excess. The rented machines also spend 30 µs on each packet, and a backend there has 80 links. They were not run again.

## 750 links

`many_links_benchmark` has one host exchange 57,000 operations a second with 750 others. Nearly each operation is a datagram each way, whatever the interval.

| µs of CPU per operation | host | bare UDP | bare UDP with DTLS |
| --- | --- | --- | --- |
| A quiet machine | 13.0 | 6.8 | 10.1 |
| A machine with steal | 16.3 | 6.9 | 12.3 |

The host is at 1.9 to 2.4 times plain sockets, and 1.3 times the encrypted ones. libssl's record layer alone takes the bare program to 1.5 to 1.8 times.

## Ninety-three loops on 32 cores

`rack-drain` had regressed from a stall p99 of 17 ms to 41, with operations of 246 ms. A profile showed the memory reserve refilling on up to eight cores during the drain's first seconds:
a destination reported no migration until its first handoff. With that fixed, the longest operation was 94 ms and the drain 10.9 s instead of 12.1, but the stall stayed.

A trace then showed that hosts with few links flushed every 0.3 ms while all others waited for cores. These are single runs with 16 guests a host, on a noisy Xeon.

| option | stall p50 | stall p99 |
| --- | --- | --- |
| Before | 15.0 | 31 |
| Each link's bound grows by four run-queue delays | 15.8 | 23 |
| Only: a long interval makes up for a late flush | 14.7 | 32 |
| Only: a long interval reads once | 15.8 | 31 |
| All three, from 1.5 ms | 15.0 | 25 |
| **All three, from 1 ms** | 12.1 | 20 |
| The same with page batches four times as long (not kept) | 11.6 | 21 |
| 0.4.0 | 9.1 | 17 |

At full size, two alternating pairs gave 28 and 96 for the first option, and 22 and 53 for the chosen one.
