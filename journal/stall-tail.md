# The tail of the stall on a machine with idle cores

## Problem

`quarter-rack` had a stall p99 of 4.4 ms against a median of 1.7, and `host-drain-2gib` a worst stall of 3 ms against 0.36, with half or
more of the cores idle. I expected slow handoffs: cold tables, a missing session, or the teardown of the source's copy.

Each host recorded its loop's stages and every slow operation, beside the scheduler's tracepoints. The ten worst cuts of one run, on a Zen 5
with Linux 7.3:

| cuts | stall, ms | the slowest operation began | where its time went |
| --- | --- | --- | --- |
| 1 | 4.0 | 9 ms after the cut | The destination's loop waited 2.6 ms behind the kernel's `kdamond`, with 11 cores idle |
| 8 | 3.3 to 4.0 | 8 to 22 ms after | **One** wait of a backend's loop, of 2.3 ms behind etcd, with 9 cores idle |
| 1 | 3.8 | 30 ms after | A backend's sleep of 0.27 ms ended after 2.7, with no wake-up in between: its virtual core did not run |

Their blackouts were 0.17 to 0.40 ms. Of the worst 40, six overlapped the handoff, and none of the worst 14 had a retransmission or a
handshake of its own. A backend talks to half of the VMs, so one wait of its loop sets the stall of every VM that was cut in the 100 ms before.
**The p99 is therefore about the longest wait of any backend in the whole drain.** Over all windows of all VMs, with or without a cut, the same
statistic had a p50 and p99 of 1.30 and 2.51 ms in a run with `SCHED_FIFO` whose cuts had 1.33 and 2.36.

## Method

Whole runs differ by a factor of three with the outer host's load. So the options below took turns in slots of 100 ms within one drain, and
each figure is over all windows of all VMs in its slots. With no option compiled in, nine groups of 33 slots agreed within 14% at the
median, and only within a factor of 2.4 at the p99. Compare rows of one table only.

## Waits behind other threads

Linux woke a loop on a busy core while others were idle, and then let the running thread finish its slice of up to 3 ms. The longest waits were behind
etcd, the handshake thread, other loops, and **the benchmark's own reader of `/proc/PID/smaps`**. That one yields after each mapping, and
yet it had 10 of the 24 waits over 2 ms in one drain.

Waits of host loops in 2 s of a drain for each option, other than on an idle core:

| option | 0.4 to 1 ms | over 1 ms | kept |
| --- | --- | --- | --- |
| None | 247 | 28 | |
| A slice of 0.1 ms for the loop | 449 | 24 | no: loops preempt each other in mid-batch |
| **A slice of 0.7 ms** | 119 | 1 | yes |
| `SCHED_FIFO` for the loop | 6 | 3 | no |
| Each loop pinned to a core | 452 | 67 | no: other threads still wake there |

- The slice needs no privilege, and acts across scheduler groups, where nice levels do not. Slices of 0.4 and 1.3 ms gave the same stalls.
  On a saturated rack, slices of 0.7 ms, 1.3 ms and the default gave a p99 of 22.4, 21.8 and 21.2 ms.
- `SCHED_FIFO` needs a privilege, and a saturated rack with it had not finished after 50 s, where it takes 20 s.
- Polling in place of each sleep between batches gave a median of 1.17 ms against 1.48 in one quiet run, for 17% more CPU time. While the
  outer host was busy it was the worst option, at 33 ms against 7 to 25.
- Whole drains before and after, with the next section's first row too: 169 and 25 waits of over 1 ms (`tools/trace_waits.py`).

## Batches

Without those waits, the slowest operation spans three of a backend's intervals: it waits for the flush, its acknowledgment just misses
the next read, and the third reads it. A backend's flush of 20 packets took 247 µs, and its interval is a multiple of that. Its peers had too little to send to batch, so they slept on
their sockets, and **the sender paid for waking each one**.

| option | p50, ms | p99, ms | cores for the loops | kept |
| --- | --- | --- | --- | --- |
| The 0.7 ms slice | 1.65 | 5.0 | 13.3 | |
| **Each flush is charged at least 150 µs** | 1.37 | 6.1 | 11.0 | for hosts with many peers |
| At least 280 µs | 1.52 | 4.7 | 9.3 | no |

The outer host set that series' p99. A backend's median flush fell to 60 µs. The charge is 10 µs for each peer that was heard from in the last 5 ms, up to 180,
so a lone exchange never waits. In a quieter series, with that charge:

| option | p50, ms | p99, ms | cores | kept |
| --- | --- | --- | --- | --- |
| None | 1.29 | 2.67 | 10.9 | |
| Wake in the middle of each sleep too | 1.23 | 2.80 | 11.2 | no |
| **Read again after a flush of over 80 µs** | 1.14 | 2.32 | 11.0 | yes |
| **An interval of 1.5 times the flush**, in place of 2 | 1.19 | 2.64 | 11.3 | yes |
| Both | 1.06 | 2.18 | 11.6 | |

## What the machine adds

`stall_floor_benchmark` exchanges the same operations over bare UDP between 24 threads, with no TLS, guest or migration. It answers each
datagram at once, and reports the same statistic.

Each row is that benchmark and then `quarter-rack`, on the Zen 5. Steal is the CPU time that the outer host withheld during each, from `/proc/stat`.

| bare p99, ms | its steal, s | `quarter-rack` p99, ms | its steal, s | 0.2.0's p99 in the same minute, and steal |
| --- | --- | --- | --- | --- |
| 1.1, after the others | not read | 2.2, 2.3 (without the last two changes) | 0.5, 0.4 | 4.0, 2.5; 0.2, 0.3 |
| 3.2 | 5.5 | 3.1 | 3.7 | 8.8; 7.8 |
| 3.8 | 4.3 | 4.6 | 6.0 | 9.1; 8.1 |
| 2.2 | 3.1 | 5.9 | 12.2 | |

The bare median is 0.6 to 0.8 ms. So the machine alone takes 1.1 ms of the p99 when it is quiet, and breaks the 2 ms target when it is not.
In a traced drain on a busy outer host, 270 of the 289 waits over 1 ms were for an idle virtual core. About 1.1 ms of a quiet run is ours: an
operation waits for two batches where the bare one waits for one, and each takes longer with DTLS and guests.

## Result

Zen 3 with Linux 6.18, alternating. The later version also has [the staggered sources](staggered-start.md) and [the steadier interval](batching.md).

| `quarter-rack` | 0.2.0 | after |
| --- | --- | --- |
| stall p50, ms | 1.71, 1.74, 1.85 | 1.19, 1.13, 1.40 |
| stall p99, ms | 5.0, 3.9, 4.8 | 3.0, 2.3, 5.3 |
| the target, ms | 2.4, 2.3, 2.1 | 2.0, 2.0, 2.3 |
| steal, s | 0.9, 0.9, 2.7 | 2.3, 0.9, 11.2 |
| blackout p50, ms | 0.30, 0.29, 0.31 | 0.37, 0.37, 0.41 |
| blackout p99, ms | 0.9, 1.2, 1.0 | 1.0, 1.2, 1.5 |
| CPU per operation, µs | 17.9, 17.8, 17.7 | 14.9, 14.7, 15.3 |

The target was still missed. The median blackout rose by 0.07 ms, probably because more hosts batch, and a handoff message then needs a wake datagram too.
In `backend-storm`, two runs each, the backend's baseline p99 fell from 0.87 to 0.67 ms and its p99 in the storm from 1.50 to 1.31, so their ratio rose.

## What followed

[A core for each loop](loop-cores.md) removed most of the remaining waits, and [copy interference](copy-interference.md) traces those behind page threads.
