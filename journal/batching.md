# When a host sends its frames

[A later policy](batch-interval.md) has replaced the constants here.

## Problem

A packet costs about 15 us of CPU across both ends when caches are cold: 10 in the kernel and 5 in
DTLS. An operation costs well under 1 us. In the middle of `rack-drain`, 93 processes on 32 cores
exchange 2.3 million operations a second over 8,400 directed pairs. The 6,400 pairs between guest
hosts carry 120 to 240 operations a second each, so they batch hardly at all below 4 ms. A profile
counted 1.3 million packets a second. Of all CPU time, host loops spent 21% in the kernel, 14% in
OpenSSL and malloc, and 22% in our code, mostly on cache misses; page threads took 12% and etcd 8%.

An operation waits for the sender's flush, the receiver's flush, and the sender's next read. So the
worst latency in a window is about three intervals, and the interval cannot go below what the machine
can pay for. That puts the floor of the stall near 15 ms on this machine, before any migration.

All figures are single runs on a shared 32-core virtual machine, in milliseconds, and differences
below about a third are noise. `docs/performance.md` has the repeated ones.

## Options

| policy | result |
| --- | --- |
| Interval = 5 x the last flush's cost | A lone notification took 2.8 times the bare round trip: one cold flush made the next wait |
| The same as a leaky bucket, so that an idle host has credit | 1.7 to 2.0 times. Kept |
| Cost x 10, x 3 or x 2, on `quarter-rack` | Baseline stall p50 4.7, 1.0 and 0.7; CPU per operation 6, 17 and 19.5 us. At x 2 the loops are nearly always busy and the tail is worse. x 3 kept |
| Multiply the factor by the wait for a core | `rack-drain` stall p50/p99 34/97. A host with little to send still chose a short interval, and took the cores that backends needed |
| A fixed 5 ms or 8 ms, to find the frontier | 19/61 and 26/54. The machine is no longer saturated, and the p99 is all in the first second |
| Interval at least 10 x the wait for a core, at most 5 ms, with the handshake fix below | 27/65 |
| And read the socket again before a flush that is late | 21/42. Kept |
| Interval at least 15 to 25% of the round trip | On rented machines, CPU per operation fell from 12 to 6 us. No effect on loopback. Kept |
| Cost x 2, and no credit while batching | See below. Kept |

Each wake-up is a little late, so a batching host earned credit, spent it on about 30 unbatched flushes, and started over. I found it
because a fixed 300 us tick, run for comparison, used a quarter less CPU than the policy at a *longer* interval. On a shortened
`quarter-rack`, one run each:

| policy | hosts' CPU s | stall p50, p99 |
| --- | --- | --- |
| Cost x 3 | 169 | 2.1, 3.8 |
| Cost x 2 | 186 | 1.5, 4.4 |
| Cost x 2, no credit while batching | 127 | 1.6, 2.7 |
| Cost x 1.5 and x 2.5, no credit | 117 and 116 | 1.5, 4.4 and 1.9, 3.8 |
| A fixed 300 us | 93 | 1.4, 2.8 |

A fixed tick is no answer: it would make a lone operation wait, and is far too short for a whole rack.

## A lone operation

Left to the scheduler, the benchmark's two threads probably shared a core on the Zen 3 (26 us for bare UDP) and not on the Zen 5 (112 us), so the two machines' ratios
measured different things. It now pins them, and reports both. Two hosts never share a core, and between two cores most of the time is two wake-ups of an idle virtual core. Zen 5, alternating, in us:

| option | two cores | bare UDP | one core | bare UDP | kept |
| --- | --- | --- | --- | --- | --- |
| The sender sleeps | 124, 118 | 99, 112 | 40, 41 | 24, 24 | |
| **It polls for up to 1.5 round trips** | 61, 73 | 91, 101 | 39, 38 | 23, 22 | yes |

The bare sender always sleeps, so a ratio below 1 shows only the wake-up that was saved. Polling costs the round trip in CPU time, so it needs a round trip of at most 0.2 ms and a
host that has sent nothing for four of them. `backend-storm`'s CPU time per operation stayed at 14 us.

## The cost of a batch

`rack-drain`'s traffic frozen at its midpoint, with a fixed 4.9 ms tick, costs 7.4 to 8.6 us of CPU per operation, and 5.8 in plaintext.
Of a host loop's time the kernel took 36%, our code 34% and OpenSSL with its cipher 22%, nearly all in cache misses.

| change | result | kept |
| --- | --- | --- |
| Prefetch a receive batch's sessions, links, streams and ports, one step at a time, and build packets in one shared buffer | Our code over the kernel's, which does not change: 0.95 to 0.73, a tenth of the loop | yes |
| The same, as first written | No gain. g++ 12 had removed the calls of a function that only prefetches | |
| Huge pages for the heap, with glibc and with jemalloc; jemalloc alone | 7.2, 6.9 and 7.5 us, between runs of 7.4 and 8.1; jemalloc's cost 18 MiB a host | no |
| Wake three times per packet, and hold an acknowledgment for one tick and an operation for two, so that two hosts send in alternation | Worst latency per window 11.0 ms at 9.4 us, against 11.8 ms at 9.3 us for a shorter plain tick. In theory it gains a third, but a cold wake-up costs 90 us. In the whole drain it was no better | no |
| SRTP keyed by DTLS, whose library touches far less memory per packet than libssl | Not built. It could gain a quarter of the loop, but Debian's libsrtp loads NSS modules at run time, which the relocatable tarball cannot carry, and its index does not survive a long partition | no |

## What the tail was

- **Handshakes.** The worst stalls were all in the first second. Two siblings that move at once land on
  hosts that have never spoken, and a handshake costs 4 ms of CPU while thousands are queued. A
  destination now connects to the hosts that its VM's peers are moving to, and the cut waits for that.
- **The directory.** Late acknowledgments caused look-ups, and every settle was hedged after 20 ms, so
  etcd was busiest when the machine was. A host that is heard from now causes no look-up for 1 s, and
  a settle is urgent only while the gate is closed. With that and a 6 ms cap, the drain fell from
  13-16 s to 10.6 s.
- **Late pongs.** After a pause, a burst of them inflated the retransmission timeout. With 1% loss, the
  worst healthy latency of a simulated pause fell from 255 to 59 ms when only one outlier counts per
  timeout, and to 54 ms when small results ride on every frame.
- **Bulk streams.** A large flush made a long interval, which held a stream to one 256 KiB window per
  interval. Bursts of 150,000 writes a second then backed up for 0.6 to 4.7 s. A stream with four full
  packets waiting now skips the batch, and so does the acknowledgment of a full packet: the worst
  operation took 5 to 35 ms. A window four times as large gave 7 ms by itself, but lets four streams
  overflow a socket's buffer.
- **A buffer.** Freeing and regrowing the packet buffer for each full packet made a backend take 190 ms
  to clear a 3 s pause; keeping it until the flush ends gave 135. Link-time optimization and malloc
  thresholds gained nothing on top.

## Tried and not kept

[The stall's tail](stall-tail.md) kept a slice and a read after the flush for machines with idle cores. [Scheduling](scheduling.md) has the later work on the tail, and [catch-up](catch-up.md) that on a backlog.

| idea | result | why not |
| --- | --- | --- |
| Pin each loop to a core, on `quarter-rack` | Stall p50 3.1-3.6 to 2.1-2.3, blackout p99 1.8-2.1 to 1.0-1.2; stall p99 unchanged near 6 | A pinned loop waits behind any other program on its core, and two benchmarks would collide |
| A 100 us scheduler slice for the loop | No clear gain on `quarter-rack`; `rack-drain` p99 97 to 271 | Worse |
| One scheduler group for all hosts | About 10% better on an idle machine; `quarter-rack` p99 14 to 161 beside other work | Fragile |
| Send a VM's frames unbatched for 100 ms after its cut | Not built | It would lower the reported stall without helping any peer outside that window |
| Read again after a long flush, so that an acknowledgment that crossed it does not wait for an interval | The rack's midpoint: noise floor 14.3, 14.3 and 14.8, against 12.6, 15.6 and 15.9 | No gain |
| An interval of 8 times the wait for a core, in place of 15 | One small drain had a stall p99 of 22 against 23, but the midpoint 17, 17 and 34 | Too close to saturation |

## When cores are short

A scheduler trace of `rack-drain` showed no lock and no blocked loop. The long iterations were all in the run queue, three quarters of it behind other
loops, and half of it after a preemption in mid-batch. A fixed 3 ms also gave a lower median than the policy, whose mean was 3.3 ms.
My explanation is that 15 times a noisy estimate gives some hosts short intervals, which use the cores, and others long ones, which set the latency.

This machine's speed drifts by a third between runs, so all hosts switched variants together every 400 ms of one drain. The figure is the longest
operation that a host saw in 20 ms, as p50 and p99 in ms; compare within a column.

| variant | first drain | second | kept |
| --- | --- | --- | --- |
| 15 times the wait | 12.1, 19.1 | 12.5, 18.4 | |
| And no preemption (`SCHED_BATCH`) | 13.1, 18.8 | 13.2, 18.8 | |
| 15 times up to a knee, then 5 times | 9.0, 14.2 | 10.3, 21.3 | |
| The knee and no preemption | 9.3, 16.5 | 10.7, 18.1 | |
| **A higher knee, no preemption, and a late flush shortens the next interval by up to half** | 9.2, 14.3 | 9.9, 14.4 | yes |

With the loop's [short slice](stall-tail.md), a lightly loaded host preempts the others, sees no wait itself, and goes on waking every 0.3 ms. So the
estimate also counts half of the time in the run queue, which includes preemptions, and the slice ends at a wait of 90 us.

| variant | 32 cores | 28 cores |
| --- | --- | --- |
| **As kept** | 10.8, 17.3 | 14.3, 29.7 |
| The short slice stays | 13.3, 25.8 | 16.7, 40.4 |
| No making up for a late flush | 12.8, 20.1 | 14.2, 28.8 |
| It ends at 170 us; at 40 us | 11.4, 19.7; 12.1, 18.3 | 13.7, 25.4; 15.0, 29.2 |
| At least 40% of the round trip, in place of 15% | 11.5, 18.7 | 14.1, 36.9 |

The run queue's time also bounds the estimate from above. While the outer host withheld idle cores, late wake-ups alone had set 4 ms intervals on a
machine where no thread waited for another. The cost of the new estimate is a longer interval before the drain: on a Zen 3, the noise floor's p99
rose from between 5.8 and 6.9 to between 7.1 and 8.2, together with other changes.

On 20 cores, one run each and together with other changes, the stall p99 fell from 163 ms to 53, the longest operation from 210 to 82, and the drain from 14.1 s to 10.8.
A run with 49 s of steal on 32 cores had a longest operation of 93 ms. That does not show the collapse to be gone: steal cannot be reproduced at will, and nothing
slows the page copy for the loops' sake.

| not kept | result |
| --- | --- |
| Real-time priority for the loops, at a fixed 4 ms | Stall p99 17 against 30 and blackout p99 2.7 against 8.9. But the loops took 23 cores against 20, handshakes starved, 11 attempts aborted and the drain took 13 s. With the adaptive interval the loops took every core. It also needs a privilege |
| `/proc/pressure/cpu` as one signal for all hosts | With one reader it followed the load well, from 25% to 80%. With 93 readers it showed 0 to 2% |
| The run queue's time alone | Equal in the middle of the drain, and worse early: idle destinations took the cores from the sources |
