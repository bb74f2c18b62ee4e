# The scheduler edits the sources' plans

## Problem

The [first scheduler](rack-scheduler.md) left three of twenty drawn fleets at 1.77, 2.11 and 2.82 times their limit. In each, a trace or the time table showed a VM of 2 to 4 GiB that stayed on a slow destination.
Other hosts had the free memory, but all of it was promised to smaller VMs that had not started. The solver saw only a source's next eight VMs, and chose a host for each as it came, so it could not take a promise back.
It also counted zero pages, gave weights below 1 to sources that shared no link, and let concurrent drains count on the same room.

## Options

| option | result |
| --- | --- |
| Keep choosing each VM as it comes, and reserve large holes in advance | Not built. Which hole is needed shows only when a destination turns out slow |
| Solve the whole placement in the scheduler, and push it to all sources | Not built. A source may start a VM while the change is on its way, and a scheduler's death would lose the plan |
| **Each source holds its plan, and an answer edits only the plan of the source that asked** | Below. It replaces the first solver |

`RateModel` infers rates and runs trials. `RackSolver` moves VMs off late hosts. To make room it marks other sources' waiting VMs, which move with those sources' next answers, and it holds the room meanwhile.
Sources list their queues only while some source needs a change, so a healthy drain's reports stay small.

## Results

`cutover simulate`, one run each, as the time over the limit unless a unit is given.

| case | first solver | now |
| --- | --- | --- |
| Drawn fleets 314, 319 and 317 | 2.82, 2.11, 1.77 | 1.08, 1.07, 1.19 |
| Twenty fleets that nothing was tuned to: median, worst | 1.09, 2.82 (seeds from 300) | 1.12, 1.49 (from 500); 1.12, 1.76 (from 520, with the later rate controller) |
| `three-racks`; pairs together | 1.14; 51% | 1.06; 86%, of which the plan has 94% |
| `three-racks-faults` | unfinished at 1.9 | 1.17, and 1.75 with the last row of the next table; see below |
| Three drains at once: refused attempts | 112 | 0 |
| Two slow destinations of 40 | 10.3 s | 9.3 and 9.6 s (two seeds) |
| Hot guests on one uplink; guests' progress | 8.0 s; 0.98 | 7.8 s; 0.98 |

The pairs also gained from the planner's peer groups, which changed in the same days.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Plan edits, evictions and non-zero bytes, which were built together | fleets 314, 317 | 2.82, 1.77 | 1.08, 1.19 |
| A path under a quarter of the host's rate sends first, and is proven slow by the source's other paths | fleet 319 | 2.15 | 1.09 |
| Evict only for a VM that is late by itself, and hold the room for it | fleet 317: pairs, refusals | 36%, 9 | 62%, 1 |
| An attempt on a suspected host holds its next room before the waiting VMs move | fleet 338 | 1.90 | 1.19 |
| The last source tries another host if a peer has been faster, and a slow trial host proves no limit | fleet 330 | 1.53 | 1.15 |
| A new path gets 2 s before a cancel | a source with 60 ms of jitter | cancels in all 4 tests | none in 24 runs |
| No trial for 2 s after a source's own link or uplink was the bottleneck | ten sources on a full uplink: pairs | 86% | 98% |
| The same, and no proof from the paths of such a source above an eighth of its rate | `three-racks`: pairs | 65% | 86% |

The slow path must go first because an attempt otherwise waits behind older ones. In fleet 319 a cancelled VM went to a second slow host, got no byte for 12 s, and by then no hole was left.

That last row cost `three-racks-faults` its time: one source sent to a host at a fifth of its rate for 21 s before the cancel, and the next source ended at 1.15. So a path whose attempts alone would end late
is proven at a quarter again. I inferred that cause from the time table. With five hosts a rack both rules take 1.08.

## What failed

- **Evicting for every VM without a healthy host.** The evicted VMs went to slow hosts, and came back before the large VM had taken their room.
- **Moving all VMs off a host that had failed.** They stayed away after it had restarted, and the solver tried dead hosts one a second, where the source's own search probes many. The source searches as before, and the solver only makes room.
- **Letting a trial's host block other starts.** If the source then chose another host for that VM, nothing started again. It is now only an order.
- **Halving the assumed rate of a rack for one slow host.** That spread a source over hosts that it did not need. The slowest host of a rack no longer counts.
- **Cancelling at once on any proven host.** A new path with jitter takes seconds to get its share, and looked slow.
- **Trusting the bottleneck that a slow path names.** It also waits for the host's full link, and so named `link`.
- **Weights with feedback from the measured rate** changed fleets 335 and 336 by under 0.02. They stay, because a source that has lost time gets the highest weight sooner.

## A dry run's time

A host hashes the 256-byte blocks of 8,192 sampled pages twice, 0.3 s apart, when a dry run asks. Publishing the sizes would make idle hosts write to etcd, and the answer would be stale.
A dirty log would slow native guests. Two VMs of 1 GiB with 8 MiB of data each now fit a deadline of 30 s at 20 MiB/s; the drain takes 1 s.
Two guests that dirty 20 MiB/s under a limit of 32 MiB/s were estimated at 6.4 s and took 7.1; with `--urgent`, 4.0 and 4.4 (real processes, one run each).
The sample cannot show a working set, so a guest's writes during its copy count up to its size. Hosts do not know their links' rates, so the operator gives them.

## Not solved

- A lone sender gets about 0.85 of its link, which is most of each ratio between 1.15 and 1.25. With no fault, the sources of the slow destinations' case end at 8.3 s, and the two others lose 1.3 s to the trial and to new paths' slow growth.
- A heavy source on a full uplink gets less than its weight asks for (fleet 505).
- In `three-racks` single paths stay at a tenth of their source's rate although their destinations are idle. The solver moves their VMs, and cancels 24 attempts. I did not trace the rate controller there.
- In fleet 521 most free memory is behind slow links, and one source sent to the slowest for 103 s. It was not traced.
- Hot guests do not take turns.
- Drains share a scheduler only up to 128 sources, and a new drain's plan does not see the edits to a running one.
- The code grew: 1,900 lines with headers, from 1,400.

The dry run first bounded a guest's resent bytes by its size. It then rejected a deadline of 15 s, at 17.2 s, for a drain that took 12.6. A throttled guest takes about 1.5 times its limit, so the bound is half of its size.
