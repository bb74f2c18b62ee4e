# I/O threads

## Problem

One loop made every system call for arriving channel traffic, and decrypted it. A host received 0.55 GB/s of 4 KiB writes, a fifth of a 25 Gbit/s link, and
sent 0.85, at which its one send thread saturated. A bare probe (send log, AES-GCM, UDP with GSO and GRO, apply, acknowledge) carries 1.5 to 1.7 GB/s
on a pair of threads, at 0.48 CPU s/GB to send and 0.45 to receive. So 2.5 GB/s needs more than one core even without any logic.

Figures are from a 32-core Xeon VM, with TLS and an MTU of 1,500 on loopback. Unless marked quiet, compilers kept all cores busy meanwhile, so
latencies are pessimistic, and only CPU times compare well.

## A QUIC library

Debian 12 has ngtcp2 0.12 on GnuTLS. Its example server sent one stream of 2 GiB to its example client, with GSO, three times:

| | GB/s | sender, CPU s/GB | receiver, CPU s/GB |
| --- | --- | --- | --- |
| ngtcp2 | 0.24 to 0.26, on shared cores | 2.1 to 2.6 | 2.2 to 2.6 |
| The bare probe | 1.5 to 1.7 | 0.48 | 0.45 |
| A host that receives 0.37 GB/s on its loop, and applies the writes | | | 0.93 |

QUIC protects and acknowledges each datagram of 1,472 bytes, where a DTLS record here spans eleven. The examples add HTTP/3 framing and the client does not use GRO,
so a tuned program would do better, but not five times. The datagram layer stays.

## Options

| option | result |
| --- | --- |
| One thread that receives, beside the send thread | Not built. The probe's receiver is at its limit by 2.2 GB/s, and both threads would share each session's `SSL` object |
| Threads that take turns on one socket | Not built. A sender's burst would be split between threads, which then wait for its session, and must restore the order within OpenSSL's replay window of 64 |
| Threads that always own the sessions | Not built. Each packet would cross two threads, at about 45 µs a wake-up, which doubles a lone exchange |
| A socket for each thread, all of which an idle loop reads | Not built. It adds three empty reads to each batch at ordinary traffic |
| **A socket for each thread, and a steering program that changes with the load** | Chosen. Below the threshold the code and the system calls are those of a host without threads |

The sockets share the host's port by `SO_REUSEPORT`, and a classic BPF program already chose among three of them. It now also reads the sender. The wire is unchanged.

**Order.** A backlog in the loop's socket would be overtaken by more than the replay window. So a move changes the program, the old reader empties its socket,
and only then does the new one read. Correctness does not depend on the steering: any thread may use any session under its lock, and a thread hands the loop each datagram that it cannot match.

**Balance.** With four busy peers and four threads, a hash gives each its own thread 9% of the time. So the program lists the 16 busiest.

**Wake-ups.** The send thread spun for 1.5 ms after each batch. Four such threads would take four cores from guests, so a thread that had work within the last millisecond looks again every 0.1 ms, and sleeps in between.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Reassembly in one reused buffer | 245 MB/s into one host, CPU µs a write, all hosts | 18.9 | 18.7, which is noise: those senders put one write in a packet |
| I/O threads | 1.1 GB/s into one host, p50 / p99 in ms | 145 / 3,590 | 0.4 / 9 |
| | 1.5 GB/s out of one host | 2,986 / 5,302 | 298 / 357; the loop is then the limit |

## The sender's loop

At 2.5 GB/s the loop has 1.64 µs for a write. It spent 43% of its time in copies: into the send log, within it as it grew, into a packet, and into a thread's batch.
A payload of 2 KiB or more now has a buffer of its own. A packet leaves a hole for it, which the thread that encrypts fills, so the loop copies a write once.

Each row is its own comparison, of two alternating pairs of runs that offered 2.5 GB/s. Every run was overloaded, with cold logs.

| change | the loop's CPU µs a write, before | after |
| --- | --- | --- |
| Holes, with `std::shared_ptr` | 2.03, 1.96 | 1.64, 1.70 |
| A plain count and a pool of 2 MiB; the workload's pattern with AVX2 (126 ns a page against 231, timed alone); its counter stored by itself | 1.68, 1.81 | 1.53, 1.68 |

The AVX2 pattern was then removed: `__builtin_cpu_supports` leaves `__cpu_model` undefined under link-time optimization with gold, which only the release build uses.

With `shared_ptr`, `malloc`, `free` and the functions that hold its locked instructions had over a quarter of the samples. The pool removes the first two only while acknowledgments free less
than it holds at a time. Behind a backlog they still take a sixth.

A profile had blamed the workload's `TryWrite` for 13%. That was one load, which could not be forwarded from a narrower store and so waited for the payload's copy to leave the store buffer.

**What gained nothing.** A batch crosses from one core's cache to another's. To resolve small differences on a noisy machine, one process switched among the variants every 20 ms and divided the loop's busy time by its bytes:

| variant | receiving writes, ns a write | receiving notifications, µs per 4 KiB of packets | sending writes, before the holes, ns |
| --- | --- | --- | --- |
| None | 1,155 | 17.7 | 3,781 |
| The loop prefetches the whole batch, into L2; into L1 | 1,169; 1,143 | 17.6; 17.6 | 3,471; 3,590, on acknowledgments alone, so that is the noise |
| The thread evicts the batch with `CLDEMOTE` | 1,228 | 17.7 | 3,642 |
| The loop prefetches the next packet's space for writing | 1,250 | 17.0 | 3,750 |

**Notifications** have a flat profile. Drawing arrivals takes a fifth of a sender's loop, of which the logarithm is 6%, and recording latencies a tenth. A cheaper distribution would change every seed's traffic, and was not tried.

## When to move

The first rule took the share of time in which the loop did not wait, and the run queue delay as a veto. In `quarter-rack` on a busy machine, loops at 40% of a core then
moved, since a preempted loop looks busy, and the threads took 3 CPU s of 113. With the smaller of that time and the loop's CPU time they take 0.06 s, and the veto is gone.
CPU time alone would count the loop's polling.

That rule still acted on one window of 10 ms. On 94 machines of 4 cores with 13% of their time stolen, the threads ran in 40% of the seconds in which a loop used 20 to 40% of its core, and the
99th percentile of an operation was 187 ms against 112 for 0.6.0, one run each. One stall of 10 ms looks like a backlog, and each then cost at least 100 ms with two more wake-ups a packet.
A backlog must now last three windows, and a high load without one 25. That run has not been repeated, so it is not shown that the threads caused the difference.

## Handshakes under loss

The new sockets shifted the descriptor numbers that seed injected loss, and a test of handshakes at 40% loss then failed. It had always been close: the time of a repeated flight counted
as the peer's reply time, so after one loss each retry waited 600 ms. Seconds for five handshakes:

| | median | longest | seeds |
| --- | --- | --- | --- |
| Before | 10.1 | 22.2, and one failure | 12 |
| Repeat at once after a part of a reply | 7.5 | 22.3 | 24 |
| **And then keep the short interval for that handshake** | 2.0 | 12.0 | 24 |

## The first version

No run was on a quiet machine: the load average was 60 to 110 on 32 cores, and the new code had no link-time optimization. One or two runs each.

| case | target p99, ms | p50 / p99, ms | the loop's CPU time |
| --- | --- | --- | --- |
| 1.1 GB/s into one host | 5 | 0.3 / 7.4 | |
| 2.5 GB/s in | 5 | 20 / 281 | 1.15 to 1.43 µs a write, of the 1.64 that it may take |
| 1.5 GB/s out | 5 | 0.6 / 12 to 7.8 / 18 | |
| 2.5 GB/s out | 5 | over 1,000 | 1.5 to 1.7 µs a write |
| 8 million notifications a second in, from four hosts | 10 | 14 / 44 and 15 / 54 | 126 ns each, so it is saturated |
| 6 million out | 10 | 1,661 / 2,248 | 257 ns each |
| 80,000 rebinds a second among 130,000 ports, on four cores | 10 | 8 / 15; 315 / 1,032 with the scan | all hosts: 4.6 µs each, against 15.3 |

A native backend carries 330 MB/s of writes at 0.5 / 6 to 10 ms. Offered 740 MB/s it falls to about 170, with its loop and its runner both mostly idle. I guessed that its call queue of 256 KiB was read only once
a batch, but a doorbell at each quarter of the queue changed nothing. [The guess was right](line-rate.md#a-native-guests-writes).

## On saturated cores

`rack-drain` puts 93 hosts on one machine. On 32 EPYC cores [its longest operation took 0.6 to 5 s](first-comparison-with-060.md), against 0.6.0's 43 to 158 ms. On 32 Xeon cores it took 33 ms, so I confined it to 18 of them.
Other tests ran beside the first four rows. Times are in ms, and each figure is one run.

| variant | stall p99 | longest operation |
| --- | --- | --- |
| With the threads | 5,495 | 5,630 |
| The same, with no late streams and no input delay | 3,972 | 4,010 |
| The threads never start | 92 | 166 |
| 0.6.0 | 57, 167 | 186, 274 |
| **No threads while the loop is contended** | 117, 230, 84, 440 | 241, 370, 127, 698 |

I had expected the backlog window. The trigger was the cause: a loop that waits for a core counts as saturated, and its long batches count as bulk packets. The threads' waits for a core then count as load, which keeps them on.
Now the host loop's one signal of contention stops them. [A rule on CPU time](line-rate.md#the-threads-on-saturated-cores) later replaced that signal.

With that rule, four alternating runs on the 32 EPYC cores:

| ms | now | 0.6.0 |
| --- | --- | --- |
| `rack-drain`: stall p99 | 43, 52, 55, 35 | 33, 42, 54, 38 |
| its longest operation | 67, 91, 91, 59 | 61, 65, 81, 62 |
| 1.1 GB/s into one host: p99 | 0.78, 0.83, 0.79, 0.78 | 1,426, 2,517, 1,292, 2,651 |
| 1.5 GB/s out of one host: p99 | 1.2, 14, 1.5, 1.3 | 1,661, 1,527, 1,225, 1,594 |
