# Page transfer

## Problem

One 2 GiB guest should move at over 8 GiB/s, for under 1.4 CPU s/GiB with TLS and 0.33 without. A capped link should be 99% used, and the
last pages of a paused guest must not wait behind other guests' first copies.

Figures are from `transport_benchmark` on a 32-core virtual machine that was shared with other work, at a load average of 10 to 60.
Throughput followed that load, so it is a lower bound. CPU time is that of both ends.

## Result

| `pages --prefault` | GiB/s | CPU s/GiB |
| --- | --- | --- |
| TLS | 7.4, 11.5, 9.1 | 0.94, 1.22, 1.11 |
| plaintext | 13.5, 20.4, 14.8 | 0.34, 0.55, 0.48 |
| TLS, capped at 64 MiB/s (no prefault) | 99.8%, 100.3%, 100.3% of the cap | 1.66 to 1.74 |
| TLS, capped at 10 Gbit/s, on 8 busy cores | 98.8%, 96.4%, 99.7% of the cap | 1.18 to 1.38 |

Plaintext misses its goal. It is 93% kernel time, in which the receiver's one copy is the only large item (27%), and the cost per GiB
rose whenever the throughput did. A short capped run can exceed the cap by its first batch and 20 ms of burst.

## Each change

| change | before | after |
| --- | --- | --- |
| The [cipher](cipher.md), CPU s/GiB | 2.05, 2.07, 1.72 | 1.14, 0.97, 1.10 |
| `SO_RCVLOWAT`, so that a receiver wakes once per batch: TLS | 1.26, 1.30, 1.04 | 0.94, 1.22, 1.11 |
| The same in plaintext | 0.38, 0.36, 0.43, 0.43 | 0.35, 0.37, 0.40, 0.36 |
| A 1 MiB pipe for `vmsplice` instead of 256 KiB (not kept) | 0.35, 0.37, 0.40, 0.36 | 0.40, 0.36, 0.37, 0.44 |
| 4 connections instead of 12 (not kept) | 0.35, 0.37, 0.40, 0.36 | 0.37, 0.34, 0.40, 0.45 |
| `TCP_RTO_MIN_US` at 10 ms: an urgent batch under 1% loss, p99 and max in ms | 53, 212 | 18, 29 |

The gain of `SO_RCVLOWAT` is within the noise of these runs. It was kept because wake-ups fell from 15% to 5% of the plaintext profile.

## The roofline, and the gap to it

Against QEMU, one machine gave 1.9 CPU s/GiB with TLS where another gave 1.0, and the gap was put down to headroom in the transport.
That was mostly wrong. Both call themselves "AMD EPYC", but one is a Zen 5 and the other a Zen 3, for which Debian's IPsec library has
no VAES code ([the cipher](cipher.md#cpus-without-avx-512)). The 0.30 of bare TCP was too low as well: a probe reaches it only when
it receives into a buffer that stays in the cache.

CPU s/GiB of both ends, on otherwise idle machines with 32 virtual cores. The probes have eight connections, no framing and no TLS
library; `roofline_benchmark` repeats the second and the last.

| | Zen 5 | Zen 3 |
| --- | --- | --- |
| `vmsplice`, received into a cached buffer | 0.34 to 0.41 | 0.30 to 0.31 |
| **`vmsplice`, received into guest memory** | 0.32 to 0.47 | 0.35 to 0.45 |
| `single-vm` in plaintext | 0.50 to 0.54 | 0.65 to 0.68 |
| AES-128-GCM alone, one end, in the cache | 0.09 to 0.11 | 0.27 to 0.44 |
| **AES-128-GCM from guest memory, TCP, and AES-128-GCM into guest memory** | 0.86 to 1.29 | 1.29 to 1.52 |
| `single-vm` with TLS | 1.00 to 1.03 | 1.94 to 2.25 |

The Zen 5's figures follow the load of its outer host: within one hour the same binary took 0.97 to 1.44 with TLS.

Half of QEMU's plaintext cost is 0.38 to 0.43, which bare TCP barely reaches with no guest, no host loop and no replies. Of the
transport's plaintext profile, 31% is the receiver's one copy, 14% is wake-ups, and most of the rest is TCP and page references. With TLS on
the Zen 3, the cipher is 44%, the kernel's two copies 15%, the four copies in and out of OpenSSL 12%, and libssl 4%.

| attempt | before | after | kept |
| --- | --- | --- | --- |
| Grow the descriptor table at start-up: `single-vm` in plaintext, GiB/s, Zen 3 | 10.6, 11.8, 11.9 | 18.4, 18.1, 17.5 | yes |
| The same, Zen 5 | 16.9, 15.5, 16.3 | 21.2, 23.0, 19.3 | |
| Non-temporal stores of decrypted pages: median and range of 12 runs, CPU s/GiB | 1.06 (0.98 to 1.13) | 1.01 (0.94 to 1.05) | yes |
| A paced sender reads replies at its next wake-up: 256 KiB batches at 64 MiB/s | 2.32, 2.38, 2.85, 2.35 | 2.28, 1.97, 1.94, 2.20 | yes |
| `vmsplice` the ciphertext from buffers that are reused after the reply, on 4 KiB pages | 1.09, 1.14, 1.07, 1.23 | 1.31, 1.32, 1.29, 1.34 | no |
| The same on huge pages | | 1.19, 1.31, 1.17, 1.11 | no |
| Prefetch the start of each page of the next record | 1.07, 1.04, 1.09, 1.06 | 0.99, 1.00, 1.15, 1.11 | no |
| Writes of 500 KiB instead of 240 | | 1.09, 1.17, 0.99, 1.14 | no |
| A receive threshold of at most 256 KiB, so that the bytes are still cached | | 1.06, 1.16, 1.07, 1.20 | no |
| One write for a 256 KiB batch instead of two, at 64 MiB/s | 2.32, 2.38, 2.85, 2.35 | 3.36, 2.27, 2.66, 2.60 | no |
| 6 connections instead of 12, in plaintext | 0.49, 0.56, 0.54, 0.56 | 0.50, 0.48, 0.48, 0.48, at two thirds of the speed | no |
| The same with TLS: `single-vm`, Zen 3 | 2.00, 1.99 | 2.03, 1.72, at two thirds of the speed | no |

Unless a row says otherwise, it is `transport_benchmark pages --prefault` on the Zen 5, with the variants alternating in one process.
The two rows of the descriptor table compare whole commits, and the later one also makes fewer directory requests.

- **The descriptor table.** A profile over time showed one connection at work for the first 30 to 50 ms, and an idle handshake thread.
  It was waiting in `socket()`: Linux waits for an RCU grace period when it doubles the table of a process with threads, here at 64
  descriptors.
- **Non-temporal stores** are too small a gain to show in `single-vm`: 0.98, 1.03, 0.97 before and 1.00, 1.03, 1.00 after, with the other changes.
- **Splicing the ciphertext** gained 18% in the bare probe, which reused 2 MiB per connection. In the transport a buffer is free only once
  its batch is answered, so the buffers were cold, and the copy into them cost what the kernel's had. They also raised a host's
  overhead from 37 to 108 MiB.
- **At 64 MiB/s**, wake-ups were a quarter of the page threads' time. A sender woke three times per batch: for the batch, for the
  limiter and for the reply.
- OpenSSL 3.0 copies each record once on the way in and once on the way out, and has no call that avoids it. Only a record layer of
  our own would, and encryption is to come from a library.

## Plaintext against QEMU

`single-vm` took 0.71 CPU s/GiB in one series and 0.50 in an earlier one, and its speed with TLS had fallen by a tenth. I suspected the
yields and the polling. Neither was a regression: alternating, the two commits took 0.49 and 0.48 in plaintext, and ran at 12.3 and 11.9 GiB/s
with TLS. Within an hour one binary took 0.46 to 0.67 as the outer host's load changed, and QEMU 0.76 to 1.25.

CPU s/GiB by thread under `perf`, on the Zen 5, where the run's total was 0.62:

| threads | CPU s/GiB | largest items |
| --- | --- | --- |
| senders | 0.27 | TCP for both directions; page references 0.06; wake-ups and timers 0.03; the test for zero pages 0.008 |
| receivers | 0.27 | the copy 0.16; wake-ups 0.02 |
| the source's host loop | 0.024 | waking senders 0.009; selecting pages 0.004 |
| reclaim | 0.008 | |
| etcd clients, handshakes and urgent pages | 0.009 | |

Pages that are sent twice add 0.3%. So the page threads were the gap. Each row below is the transport alone, with the variants alternating
in one process: medians of 7 to 15 runs, before and after.

| attempt | Zen 5 | Zen 3 | kept |
| --- | --- | --- | --- |
| Set reno before `connect` | 0.40, 0.40 | 0.65, 0.59 | yes |
| `TCP_CORK` during a frame | 0.46, 0.45; 0.40, 0.39 | 0.59, 0.64 with 12 threads; 0.53, 0.52 in `single-vm` with 6 | yes |
| **6 threads at each end** for 12 connections | 0.42, 0.34, at 72% of the speed | 0.64, 0.44, at 86% | yes |
| 6 senders and 12 receivers | 0.67, 0.61, where 6 and 6 took 0.50 | 0.64, 0.59 | no |
| 4 threads instead of 6 | 0.41, 0.39, at 74% of the speed | 0.52, 0.46 in `single-vm`, at 89% | no |
| Probe for zero pages at a varying offset | 0.408, 0.392; with no probe 0.387 | | yes |
| Batches of 2 MiB | 0.408, 0.387 | | yes |
| The same with a window of 64 MiB | 0.408, 0.368 | | yes |
| Batches of 4 MiB | 0.368, 0.368 | | no |
| A window of 64 MiB alone | 0.410, 0.406 | 0.44, 0.44 | |
| Read replies only when the queue is short | 0.410, 0.406 | 0.44, 0.45 | no |
| No yields | 0.348, 0.348; 0.408, 0.395 | | no |
| A 1 MiB pipe | 0.445, 0.450; 0.408, 0.385 | 0.42, 0.44 | no |
| Fixed socket buffers of 4 MiB; no quick ACKs | 0.408, 0.404; 0.405 | | no |

- **Threads.** Twelve copies at once wait for memory, and waiting counts as CPU time: the bare probe takes 0.53 with 12 connections and 0.41
  with 8 on the Zen 3. An earlier attempt lost a third of the transport's speed and was dropped, but `single-vm` also has 30 ms that
  no thread count changes, and loses only 9 to 15%. Cold memory, where receivers mostly fault, was not measured with 6.
- **Pacing.** A loopback `connect` completes within the call, under the system's BBR, and the socket kept BBR's pacing timers after the
  change to reno. They were 0.018 s/GiB in a call graph.
- **Corking.** Without it the machine sent 46,000 data segments during a run whose pages need 33,000. Its gain is within the noise of any one series.

With all that was kept, and [libgcrypt](cipher.md#cpus-without-avx-512), `single-vm` alternated with QEMU:

| | CPU s/GiB | QEMU's | gain in each pair | GiB/s | QEMU's |
| --- | --- | --- | --- | --- | --- |
| plaintext, Zen 5 | 0.37 to 0.43 | 0.75 to 0.80 | 1.95, 2.02, 2.03, 1.73, 2.07 | 18.1 to 20.3 | 12.2 to 12.7 |
| plaintext, Zen 3 | 0.44 to 0.48 | 0.90 to 0.94 | 1.97, 1.95, 2.11, 1.91 | 15.1 to 16.9 | 10.5 to 10.9 |
| TLS, Zen 5 | 1.03, 1.10 | 5.3, 5.6 | 5.1, 5.1 | 12.8, 12.1 | 2.6, 2.4 |
| TLS, Zen 3 | 1.73 to 1.94 | 4.4 to 6.2 | 3.3, 3.2, 3.2, 2.6 | 7.5 to 8.6 | 2.1 to 2.9 |

In that series on the Zen 3, the bare probe took 0.43 in plaintext and 1.44 with AES-GCM. The gain with TLS there is above 3 only while QEMU is slow:
on another instance it took 4.7 to 4.8.

## The priority of page threads

All but the first page thread at `SCHED_IDLE`, against all at `SCHED_BATCH` and nice 5, alternating:

| | `SCHED_IDLE` | `SCHED_BATCH` | `SCHED_BATCH` with a 10 ms slice |
| --- | --- | --- | --- |
| `single-vm`, Zen 3, GiB/s, six runs | 5.5 to 5.8 | 7.6 to 8.0 | 7.6 to 8.2 |
| The same, Zen 5 | 12.5, 14.4, 13.2 | 13.8, 13.7, 12.9 | 14.2, 13.3, 13.2 |
| `host-drain-2gib` with 128 MiB guests, Zen 3: worst blackout, ms | 0.68, 0.34, 0.52 | 0.58, 1.48, 0.85 | 1.01, 1.23, 1.07 |
| The same: worst stall, ms | 3.7, 3.1, 3.4 | 3.1, 2.2, 2.3 | 5.0, 2.4, 1.9 |
| `heavy-precopy` with 512 MiB guests beside 32 busy loops, one run: seconds, progress | 23.8, 0.92 | 3.9, 0.995 | 4.1, 0.98 |

## Beside busy cores

Background threads were later moved to nice 10, and that was not measured beside other work. A local cluster hides the effect, because
each host has its own session and so its own scheduler group: beside 32 busy loops, `single-vm` takes 0.65 s at nice 10 and 0.74 at nice 0.
With everything in one group, as in a container, it starved.

| page threads | handshake thread | `single-vm` beside 32 busy loops, s |
| --- | --- | --- |
| nice 10 | nice 10 | 35 |
| The same with a 0.3 ms slice | | over 6, twice |
| nice 5 | nice 10 | 5.7, and over 3 |
| nice 10 | nice 5 | over 3 |
| **nice 5** | **nice 5** | 1.12, 1.13, 1.15 |
| nice 0 | nice 0 | 0.88 |

In the runs that were cut off, half of the twelve connections had carried almost nothing. A shortened `heavy-precopy` beside the same loops
ends in 7.4 s at nice 5 and 4.7 at nice 0, where an idle machine needs 1.3.

What nice 5 costs `rack-drain` is not settled. For the page threads, the stall p99 was 32 to 38 ms against 31 and 36. The handshake thread was
compared only while the outer host withheld much CPU time: 131, 96, 333 and 215 ms at nice 5 against 102, 60, 242 and 213 at nice 10, but with 46
aborted attempts in all against 426.

The host loop also shared three mutexes with these threads: the receive table's, the limiter's and the one for the trusted CAs. Linux
lends a waiter's priority only if that is a real-time one, so `PTHREAD_PRIO_INHERIT` would not help. The loop now leaves its changes to
the holder, and the CAs are read with no lock. No stall was traced to them. The urgent page thread still takes the first two.

## The size of a batch

At 64 MiB/s a batch was an eighth of a 2 MiB window. In a profile of `rack-drain`, the cipher and the copies were only a third of the page
threads' time. The bare probe at that rate, with 256 KiB writes, takes 2.5 CPU s/GiB on the Zen 5 and 1.1 to 1.5 on the Zen 3.

Page threads' CPU s/GiB on the Zen 5, with 8 MiB guests:

| batch | `rack-drain` | `quarter-rack` | kept |
| --- | --- | --- | --- |
| An eighth of the window | 2.15, 2.15 | 3.59, 3.45 | |
| The same, with one write for each batch | 2.16 | | no |
| Half | 1.80 | | no: a slow network would queue each 1 MiB burst in front of handoff messages |
| **A third, until the network has shown a queue** | 2.04, 1.99 | 2.55, 2.08 | yes |

On a saturated machine, late wake-ups look like a queue, so most hosts of `rack-drain` return to small batches. The runs of
`quarter-rack` also differ by the changes of [the blackout](blackout.md). None of this was run on a real network.

Two more attempts at the CPU time of an unlimited copy failed. Four sending threads for twelve connections took 0.55 and 0.61 s/GiB in
plaintext against 0.59 and 0.64, at two thirds of the speed. Eight threads at each end took 1.87, 2.02 and 1.60 with TLS on the Zen 3 against
about 2.0, at four fifths of the speed. Kernel TLS would remove OpenSSL's copies, but the kernel here is built without it.

## First touch

Without `--prefault`, the same TLS copy ran at 1.5 to 2.5 GiB/s and 3.3 to 6.6 CPU s/GiB, because this machine hands idle memory back to
its hypervisor ([first touch](first-touch.md)). Consecutive batches of one huge page go to the same thread, since two threads that fault
it together would each clear one. That rule was reasoned, not measured.

## Urgent batches

They have their own connection and thread. On a shared connection they would queue in the socket behind whatever the destination's
limit holds back. The price is a second handshake for each pair of hosts: handshakes of all kinds were 5% of the CPU time in the first
10 s of `rack-drain`. Eight scattered pages take 190 to 420 µs at the median, which includes four thread wake-ups. Sending them from the
host loop would save two of those, but would put encryption and page faults on that loop; it was not built.

## What went wrong

- **Starvation at a shared destination.** Its limiter gave each connection one batch per round. A source with small batches got a small
  share, took the delay for congestion and made its batches smaller: 16 MiB took 4 to 9 s where a fair share is 1 s. A connection's turn
  is now 8 ms of bytes, and at most 1 MiB ([why](pre-copy.md#two-sources-and-one-destination)).
- **One guest used under two cores.** Another connection was opened only when a full batch was queued, but the scheduler starts with
  small ones. Batches were also assigned to connections that were still in their handshake, which looked like congestion. Connections
  now open when none is idle, and take batches once they are established. The machine was too busy to measure this change by itself.
- **reno everywhere** was the first plan, because it halves the CPU time on loopback. It slows down sharply under loss, so it is set only
  when both ends are on one machine.
