# Pre-copy for guests that outrun the link

## Problem

A host drains 40 guests over one link. Each dirties pages while it is copied, and its peers write into it and cannot be slowed. The
copy must end, with a FINAL small enough for a blackout of a millisecond, and without a queue in front of the handoff messages.

## Options, each by itself

Measured with `tools/compare_options.py` on real processes: seeds 1, 2 and 3, alternating, each run on 8 cores of an otherwise idle
32-core virtual machine. One host drains 40 guests of 4 MiB at once over 64 MiB/s, for which the floor is 2.5 s. Each guest
stores to half of its pages. "Sent" is wire bytes over guest bytes.

| each guest dirties | change from the default | seconds | sent | progress | blackout max, ms |
| --- | --- | --- | --- | --- | --- |
| 16 MiB/s; together, 10 links | **none** | 3.27, 3.24, 3.19 | 1.3 | 1.00 | 0.8, 1.2, 0.8 |
| | `link_sharing = "equal"` | 4.37, 4.34, 4.25 | 1.8 | 1.00 | 1.0, 1.1, 0.7 |
| | `sends_hot_pages_last = false` | 3.07, 3.06, 3.06 | 1.2 | 1.00 | 1.3, 0.8, 0.7 |
| | `sends_peer_writes_as_ranges = false` | 3.40, 3.31, 3.30 | 1.3 | 1.00 | 0.6, 0.9, 0.9 |
| 96 MiB/s; alone, 1.5 links | **none** | 7.17, 7.15, 7.16 | 2.9 | 0.984 | 3.2, 1.1, 1.2 |
| | `link_sharing = "equal"` | 9.41, 9.36, 9.40 | 3.9 | 0.967 | 6.4, 7.9, 7.8 |
| | `sends_hot_pages_last = false` | 8.43, 8.34, 8.41 | 3.4 | 0.986 | 1.4, 1.2, 1.3 |
| | `sends_peer_writes_as_ranges = false` | 7.31, 7.26, 7.32 | 2.9 | 0.983 | 3.0, 1.4, 3.4 |

Every run moved all 40 guests with no violation.

- **The oldest attempt gets the link.** This saves a quarter of the time in both cases. A guest that is copied 40 times faster has
  that much less time to dirty pages, and the cuts are spread over the drain.
- **Hot pages last** saves 15% where guests outrun the link, and *loses* 5% where they do not. The loss was a surprise, and its cause
  was not traced. It stays on, because it gains where a drain is slowest.
- **Sub-page deltas** exist only for peer writes, since hardware reports a guest's stores by page. They gain 2 to 3% here, where peers
  write 10 MB/s per host.
- **Throttling** has no switch, because the second case would not converge without it. It starts only when rounds have stopped
  shrinking and are too long for a pause, at half the link's rate. Progress stays high because only the guest that has the link is
  throttled.

## What went wrong

- The first scheduler let every round under 4 MiB skip the window, as latency-bound. With peer writes of 3 MB/s on a 4 MiB/s link,
  such rounds took the whole link, and only 7 of 11 VMs moved in 120 s. Now a round is urgent only if it fits half the window, and
  all move in 7.7 s.
- FINAL's budget doubled whenever peer writes failed to shrink, also while the guest's own pages set the length of a round. One guest
  of `heavy-precopy` then had a blackout of 118 ms in one run and 296 ms in another. The budget now grows only for writes that
  forwarding cannot keep up with.
- In `--comparisons precopy-flood`, two guests per host receive 50,000 writes a second, with bursts of 345 MB/s. All 24 runs, with every
  option above, kept every operation but exceeded the 200 ms bound, with stalls of up to 4.8 s. That looked like an overloaded loop. It
  was the [batching](batching.md), which held a bulk stream to one window per interval.
- A window that only filled the link queued pages in the network, in front of handoff messages. Loopback has no such queue, so this
  showed only on 8 rented machines with links capped at 300 Mbit/s. Two runs each:

  | window | stall p50 / p99, ms | drain, s |
  | --- | --- | --- |
  | **follows the network's queue** (`page_window.cc`) | 24 / 45, 28 / 59 | 13.1, 11.1 |
  | ignores it | 68 / 112, 64 / 126 | 9.9, 9.8 |

## Two sources and one destination

`heavy-precopy` throttled its guests, although each dirties only a third of the link. The worst attempts had one thing in common: the
oldest attempts of two sources had the same destination. Each got half of its link, and the sources' other halves were idle.

`heavy-precopy` with 512 MiB guests, on an idle 32-core machine, one run each. Destinations are drawn at random, so the seconds also
depend on the draw.

| | seconds | sent | progress |
| --- | --- | --- | --- |
| Before | 4.16 | 1.59 | 0.905 |
| A source gives unused bandwidth to other destinations | 4.42 | 1.62 | 0.892 |
| **And a destination serves the attempt that is furthest along** | 2.44 | 1.23 | 0.992 |

The first change alone gained nothing here: four guests at half the rate converge no better than two. It is what lets the second
source work while it waits for its turn. In the simulator, with a destination that takes a quarter of the link, the next attempt ends
after 1.3 s, and the limited one still after 4 (`link_sharing_test.cc`).

How a source knows that it has bandwidth to spare:

| signal | result |
| --- | --- |
| The next attempt's batches return sooner than the oldest's | Not built. The limiter and `fq` both serve connections in turn, so a second connection always looks faster, and the link would be shared equally |
| The scheduler counts what it sends against the limit | Not built. Its count and the limiter's drift apart after any pause |
| The destination says that it is the limit | Not built. It needs a new protocol version, and also works only with a limit |
| **The source's limiter has 10 ms of unused time** | Chosen |

Spare batches have windows of their own, because the limited destination's latency shrinks the main one.

A simulated `rack-drain` in which one destination dies after 1 s took 14.8, 14.8 and 14.9 s before these changes, and 10.9, 11.0 and 11.0
after them (seeds 1 to 3, traffic scaled by 0.005).

With one destination for all, guests were still throttled. A log of the rounds showed them stop shrinking at 20 MiB and 50 ms, where
the link needs 17 ms. Each round queued behind a whole window of the next attempt's pages. And the 8 ms turns of twelve connections
made some batches wait for 100 ms. Six guests of 512 MiB and two backends, from two hosts to one; one run each, and two of the last:

| | seconds | sent | progress |
| --- | --- | --- | --- |
| Before | 4.28 | 1.42 | 0.959 |
| Younger attempts get half the window while an older one is in a long later round | 4.14 | 1.33 | 0.985 |
| No turns at the destination | 3.80 | 1.24 | 0.992 |
| Both | 3.75 | 1.19 | 1.000 |
| **Half the window, and turns of at most 1 MiB**, which leaves slow links as they were | 3.58, 3.59 | 1.18 | 1.000 |

## The tail of the stall

A trace of every handoff message and every turn of the host loops, in shortened `heavy-precopy` and `host-drain-2gib`:

- The worst stalls of `heavy-precopy` were its backends'. Their 60,000 mappings left in one 1.2 MiB state, 5 ms before the cut, which
  held the source's loop for 2.6 to 3.5 ms and made it repeat chunks that the destination was too busy to acknowledge. A table now
  leaves 4,096 entries to a round. This was not timed by itself.
- In `host-drain-2gib` the median blackout is 0.3 ms, of three one-way messages. In the worst of 40, the destination's loop woke 0.5 ms
  after RELEASE had been flushed. In the next two, the source ran its vCPUs and sent other frames for 0.2 ms before RELEASE left. FINAL
  was 8 to 12 KiB in all three, so the pre-copy has nothing to gain there.
- Its worst stalls were mostly gated for 2 ms, where a round trip is 0.1. Between queueing CONFIRM and flushing it, the source logged the
  attempt, freed the copy and started the next attempt, and each of these wakes a thread. The last two now wait for 0.5 ms. With 256 MiB
  guests, alternating, the worst stall of 40 went from 2.7, 2.6 and 2.4 ms to 1.8, 2.4 and 1.7, and the worst blackout from 0.89, 0.45 and 0.93
  to 1.07, 0.55 and 1.03. Flushing from within the packet's handler was not built: over TCP it would re-enter the session that is delivering.

[The blackout](blackout.md) has what was found later.

## Not solved

- Without a bandwidth limit, a source does not notice spare bandwidth, and a destination prefers no source.
- The simulator's destinations serve batches in order of arrival, so it overstates throttling where sources share one.
- Single migrations that start together choose their destinations independently. One run of `heavy-precopy` in three took 16 s instead of 10,
  and in a shortened run that was as slow, six of the seven guests that the report lists had drawn the same host.
- At 10 Gbit/s the window settles at 10 to 30 ms of the link, and not at the 4 ms that it aims for. The cause was not traced.

[Ending a pre-copy](convergence.md) and [peers' writes](peer-writes.md) have the rules that replaced the throttle and the order described here.
