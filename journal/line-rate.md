# Line rate

## Problem

With the [I/O threads](io-threads.md), a host still collapsed in four ways: on saturated cores, at line rate on a busy machine, with a native guest's writes, and with its synchronous calls.
All figures are with TLS and an MTU of 1,500 on loopback. "Xeon" is a 32-core VM on which compilers ran meanwhile, with a build without link-time optimization. "EPYC" is a 32-core VM with the release build.

## The roofline

At 2.5 GB/s the loop has 1.64 µs for a write of 4 KiB. It must copy that once, between cold memory and another core's cache.

| Xeon, 2.5 GB/s | the loop, µs a write | its copy | four I/O threads | cores |
| --- | --- | --- | --- | --- |
| Receiving | 1.23 | 0.43, which is 9.5 GB/s | 2.9 | 2.5 |
| Sending | 1.6; 1.43 in a later run with the changes below | 0.15, and 0.33 for the workload's pattern | 3.5 | 3.1 |

So six cores are ample, and the loop is the limit. Beside the copy, its profile is flat, and mostly cache misses on frame headers, streams and the payloads' reference counts.
On EPYC, where a line from another core's cache costs more, the copy takes 44% of a receiver's loop and 34% of a sender's.

## The threads on saturated cores

`quarter-rack` with guests of 4 MiB on four cores reproduces the collapse. With the veto on contention removed, its p99 was 1,090 and 4,630 ms on Xeon, against 68.
The threads then woke 24,000 to 28,000 times a second, against 5,000 to 10,000 for all loops without them, and took 0.5 to 1.3 of the four cores. They poll every 0.1 ms whatever their traffic, and preempt the loops.
A loop got 11% of a core, and took 20 to 40 ms a turn. It then never slept, which counted as a backlog, and the threads' waits for a core counted as load. Both kept the threads on.

The veto had its own collapse. A loop at line rate runs few, long time slices, so a few preemptions raise its mean wait past the threshold. One such run, with 9% of its time in the run queue, ended at a p99 of 5.3 s.
That run had no trace, so the veto is the likely cause and not a proven one.

| option | result |
| --- | --- |
| Poll less | Not built. It lowers the cost of a wrong start, and leaves the feedback |
| Threads at idle priority, whose work the loop may take back | Not built. A preempted thread would hold its session's lock |
| **Decide by CPU time** | Chosen. Threads help only a loop that uses most of a core, and a wait for a core can neither start nor keep them. The veto is gone |

| `quarter-rack`, p99 of an operation in ms, alternating | now | 0.6.0 |
| --- | --- | --- |
| EPYC, 32 cores | 1.2, 1.2, 1.1 | 1.3, 1.4, 1.1 |
| its stall p99 | 4.5, 5.5, 3.9 | 2.8, 3.2, 4.7 |
| its CPU µs an operation | 12.1, 11.5, 11.7 | 12.3, 11.7, 11.6 |
| EPYC, 6 cores | 13, 22, 12 | 13, 19, 14 |
| its stall p99 | 19, 36, 18 | 22, 28, 25 |
| Xeon, 4 cores | 53, 60 | 49, 36 |
| its longest operation | 115, 229 | 128, 113 |

A lone exchange has a median of 0.14 to 0.15 ms, against 0.15 to 0.18. Its CPU time was 143 to 162 µs, against 126 to 143.

A backend that arrives at 2 GB/s falls behind for as long as the threads take to start, so 4 MiB of packets end the window early. Its stall was 29 ms in one run before, and 20, 24 and 27 after, which is within the noise.
In the runs of this entry, any window that was 85% busy started the threads. It now also needs a backlog, or must last 200 ms, because requests in lockstep would lose by the threads' latency.
That is a precaution against the slow run of the block example below, which was not reproduced.
A drain's destinations are new peers, and now take the threads in turn. That was not measured by itself.

## A native guest's writes

The call queue holds 62 writes of 4 KiB, and a loop that batches read it once a dispatch. That suffices for 1.5 GB/s while turns are 0.11 ms apart. Behind a backlog they were up to 0.4 ms apart,
and the guest and the loop each slept half of the time.

The guest now rings when a quarter of the queue is unread, and the loop then polls for 50 µs. The loop also reads a payload in the queue, and no longer from a private copy.

| 1.5 GB/s, and the host is stopped for 60 ms; Xeon, one run each | p50 / p99, ms |
| --- | --- |
| Before | 2,181 / 5,973 |
| After | 0.45 / 66 |

An earlier trial of that doorbell had changed nothing, probably for the reason that two later changes to the SDK did: with precompiled headers, ccache does not notice `.incbin`,
so `cutoverd-bench` kept the old guest image. The image is now part of the key.
On EPYC, with as much time stolen as the run used, the same case still did not recover.

## Synchronous calls on a shared core

The guest polls for up to 320 µs, and the loop waits for that core. The adaptation never stops it: either the answer comes right after the guest sleeps, which lengthens the poll, or the loop preempts the guest, and the poll seems to succeed.
A poll now fails if its synchronous call stayed unread while the guest ran. When failures lead by eight, the guest does not poll for 20 ms.

| 12,000 rebinds a second, five hosts and the guest on one core; Xeon | p50, ms | the guest's share of the core |
| --- | --- | --- |
| Before | 13,556 | 77% |
| After | 0.8 | 19% |

Counting every poll that ends in a sleep cost the block example a sixth of its rate on four cores. Counting any unread call gave 111,000, 111,000 and 48,000 IOPS on EPYC, against 104,000 to 115,000 for 0.6.0.
A loop that batches leaves asynchronous calls unread although it has a core, which is one possible cause of the third. So only synchronous calls count.

## The copies

One process changed its variant every 25 ms. These are the medians of 34 to 52 periods on Xeon, in ns a write, with the loop overloaded.

| sending | loop | threads | receiving | loop | threads |
| --- | --- | --- | --- | --- | --- |
| `memcpy` into the payload's buffer | 1,431 | 3,655 | `memcpy` into the guest's page | 1,674 | 2,894 |
| Non-temporal stores | 1,350 | 3,893 | Non-temporal stores, with and without a fence | 1,809; 1,639 | 2,722; 2,699 |
| `PREFETCHW` of the next buffer | 1,422 | 3,642 | The thread stores its batch non-temporally | 1,698 | 3,071 |
| `REP MOVSB` | 1,431 | 3,649 | The loop prefetches the next packet | 1,680 | 2,808 |

None was kept. The first may pay on EPYC, where it was not tried.

Three small changes were not timed by themselves. The workload's pattern uses AVX2 again, with its own CPUID test. The pool of payloads also keeps as many buffers as are in use, since `malloc` and `free` took 11% of a sender's loop behind a backlog.
A port counts its notifications without a division.

**GSO across records** was not built. All segments of a message but the last must be equal, so each record would need padding, about 6% of the wire. It would relieve the threads, which are not the limit.
Neither was the removal of the copies around `SSL_write`: all copies together are a fifth of a thread's time, and the first, which takes the cache misses, would remain.

## Where it stands

EPYC, three runs each.

| one host | target, ms | p99, ms |
| --- | --- | --- |
| Receives 2.5 GB/s | 5 | 38, 54, 7.1; on Xeon 1.4 and 1.7 while few compilers ran |
| Sends 2.5 GB/s | 5 | 51, 241, 127 |
| Receives 8 million notifications a second from four hosts | 10 | 0.9, 1.0, 1.3 |
| The same from 40 hosts, which saturate the machine | 10 | 68 on Xeon, one run |
| A native guest receives 1.5 GB/s; 4.8 million notifications | 5; 10 | 1.0, 0.9, 1.0; 1.2, 1.5, 2.0 |
| A native guest sends 1.5 GB/s | 5 | 1.3, 6.6, 1.2 |

| at 80% of those loads | longest stall, ms; the target is 20 | longest operation, ms |
| --- | --- | --- |
| 100 guests that receive writes drain | 5.5, 9.6, 6.2 | 248, 333, 6.5 |
| 100 guests that receive notifications drain | 3.1, 3.4, 5.0 | 3.3, 3.9, 5.0 |
| The sender's guests drain | 12, 21, 7.5 | 12, 21, 7.7 |
| The sending backend moves | 20, 24, 27 | 216, 234, 303 |
| The same, native | 0.9, 0.8, 0.7 | 80, 116, 36 |
| One VM that receives the notifications moves | 10, 9.0, 69 | the same |
| One VM that receives the writes moves, one run; the same, native | 344; 341 | the same |

The last row is the throttle on peers: they rewrite 20 MB of granted pages every 10 ms. The long operations of the first and fourth rows were not traced.

What stands in the way of 2.5 GB/s is the loop's headroom of 0 to 25%, with which a backlog of 10 ms takes 40 ms or more to clear. The next steps are to keep the reference counts apart from the payloads
(15% of a sender's loop on EPYC behind a backlog, 4% on Xeon), and then to shard the loop by VM.
