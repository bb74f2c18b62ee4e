# Ending a pre-copy

## Problem

`Convergence` had 20 constants and 13 mutable fields, and throttled only after two rounds had failed to shrink the remainder. A guest that dirtied
twice its link sent 4.5 times its memory. [The earlier entry](pre-copy.md) has how those rules came about.

## When to throttle, and how hard

Let the link resend C pages a second, and let the guest, at full speed, dirty d of the pages that are already copied. d starts at 0 and grows as its working
set becomes clean. At a speed s between 0 and 1, the clean set grows at C - s d. If a second of lost guest work costs as much as k seconds of the move, each
clean page costs (1 + k (1 - s)) / (C - s d). That is monotonic in s, so the best policy has no middle: full speed until d = C k / (1 + k), and then as slow as is bearable.

So nothing needs to be extrapolated. `GuestThrottle` measures d and C over each sixteenth of the remainder, and `ChooseDirtyRateLimit` limits the guest to C / 4 once
d exceeds 3/4 of C, which is k = 3. The throttle charges only stores to copied pages, since others cost nothing.

Simulated, one run each: 256 MiB with a working set of 90%, whole pages, 2.5 Gbit/s, so a limit of 0.86 s. Each cell is the move's seconds / the guest's lost seconds.

| threshold, limit | dirty rate of 0.7 links | 0.85 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 2.03 / 0 | 3.40 / 0 | 3.56 / 0.39 | 3.85 / 0.82 | 3.89 / 1.10 |
| 1/2, 1/2 | 1.38 / 0.17 | 1.43 / 0.29 | 1.47 / 0.40 | 1.57 / 0.82 | 1.64 / 1.11 |
| 3/4, 1/2 | 1.77 / 0 | 1.51 / 0.27 | 1.53 / 0.39 | 1.62 / 0.81 | 1.67 / 1.10 |
| **3/4, 1/4** | 1.77 / 0 | 1.29 / 0.31 | 1.27 / 0.40 | 1.23 / 0.66 | 1.22 / 0.82 |
| 3/4, 1/8 | 1.77 / 0 | 1.23 / 0.32 | 1.19 / 0.40 | 1.12 / 0.62 | 1.09 / 0.75 |
| 7/8, 1/4 | 1.77 / 0 | 3.04 / 0 | 1.34 / 0.38 | 1.26 / 0.66 | 1.22 / 0.82 |

- I expected a milder limit to spare the guest. It does not: the guest loses as much work or more, over a longer time. 1/8 wins on both figures, and was
  rejected only because a guest that answers peers waits for each page.
- `guest_progress_ratio` falls from 0.79 to 0.46 at twice the link, since less lost work is divided by a third of the time.
- **The cost:** guests between 3/4 and 1 link converged without a throttle, in 4 times the limit. They now lose about 0.4 times the limit of their work.
- A sample's rate is the higher of the last two, so one stall does not throttle. The limit ends when the link becomes fast enough for the demand that was last measured.
- First copies are compressed and later ones may be partial, so C is the wire's rate over the wire size of a resent page. During the first round, one batch of resent pages in each
  sample measures that size, if the limit would bind.

On real processes, on a busy machine with 4 cores, one run each:

| | 0.6.0 | now |
| --- | --- | --- |
| 2 GiB at twice a link of 2.5 Gbit/s, before block hashes; the limit is 6.9 s | 30.7 s, 4.45 times the memory | 9.9 s, 1.41 times; longest pause 5.0 ms |
| 256 MiB, in-loop and native; the limit is 0.86 s | | 1.46 and 1.47 s; 3.9 and 5.1 ms |

## The order of pages

The first round has two passes. The second takes the pages that peers can write, the dirty pages, and each huge page with 16 dirty pages or more.

| what waits for the second pass, at twice the link | seconds | lost seconds |
| --- | --- | --- |
| Only the dirty pages | 9.82 | 6.3 |
| **Their huge pages too** | 9.63 | 5.2 |

The workload cycles through its working set, so the pages that were still clean were the next to be dirtied. That inflated d, and the throttle began early.

A native guest's stores are seen only after a page's copy, so it has no such order. If its working set lies early in memory, a throttle in the first pass would be wasted. So none starts while
fewer pages are dirty than half of those that the pass has yet to reach.

**What went wrong.** Among 400 drawn fleets, two sparse ones took 19 and 21 s where 0.6.0 took 3 and 8. Their cold pass ended in zero pages, so the egress scheduler sized the first hot batches
64 times too large, and the rate collapsed. Hot batches now have their own estimate. I first blamed the wait for PREPARE, and made the hot pass wait for it too. That changed no figure, and
the swarm found an attempt that it left waiting for good, so I removed it. Over the 400 fleets, the geometric mean of the drain's time is 0.90 of 0.6.0's, and the lost work 0.84.

## When to pause and cut

One rule replaces the plateaus, regressions, outliers and allowances. A round has **stalled** if it shrank the remainder by less than 16 KiB. The remainder that is accepted starts at 16 KiB and doubles
with every second stall. One count is for pauses, while FINAL cannot hold the guest's pages, and one for the cut. So noise costs a few rounds, and state that no round shrinks is accepted in the end.
Long rounds count toward a pause only once the guest is throttled.

`single-vm` with 512 MiB, alternating on a busy machine, had blackouts of 4.6, 2.7, 0.24 and 1.9 ms in 0.6.0, and has 0.61, 1.5, 0.45 and 0.71. It was not measured on a quiet one.

## While the cut is blocked

A required peer that is silent, or a process that does not unmap a page, can hold up the cut for seconds. The guest stayed throttled meanwhile, and the link carried rounds that led nowhere. Lifting the limit at once would be wrong
too: each ordinary wait for PREPARE would undo the convergence. So the limits are lifted, and the rounds stop, once the wait has outlasted `prepare_timeout` and has cost the guest as much time as it had lost before.
That is at most twice the loss of the better choice. With a required peer that is paused for 4.5 s, a simulated guest at twice its link loses 1.8 s, where it lost 4.4, and moves in 5.78 s against 5.65.

## Not solved

- Sources that share an uplink throttle their guests where waiting for a turn would do. Nine guests that each dirty 0.31 of it move in 10.3 s at a progress of 0.91, against 13.3 s at 0.985, both simulated.
- An API guest's whole-page writes are charged even if the page is already dirty.
