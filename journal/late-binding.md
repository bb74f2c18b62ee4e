# Binding destinations late

Version 0.7.0 replaced this design by the [rack scheduler](rack-scheduler.md).

## Problem

The plan gave each source one destination for the whole drain. With `tools/fabric.py --slow r1h0=1gbit`, one source needed 48 s while three
destinations were idle after 5 s. On 94 machines, half of the VMs moved in 30 s and the last after 97 s.

## Options

| option | result |
| --- | --- |
| Every VM goes where it finishes soonest | Not built. On equal links each destination would have several senders whose shares change at every cut, and each change makes a queue |
| Try other hosts whenever the measured rate is below 10 Gbit/s | Not built. It has the same fault on every slower network |
| **Keep the planned host unless its rate is below three quarters of what the source could expect** | Below |

One source cannot tell a slow destination from a slow network. So it sends its measured rate with each RESERVE, the destination publishes the
rates of its sources with its usage, and a source reads those of its eight spare hosts. It expects the median of the other sources' rates, or its
share of the best spare. An idle spare counts as 10 Gbit/s until three destinations have been measured; the best of them then bounds the source.

The plan must still prove that the drain fits. It therefore divides each spare's unplanned memory among the sources, and lists the VMs whose
anti-affinity group is planned there.

## Results

Fake hosts with 40 VMs of 128 MiB for each source (`DestinationBalancerTest` prints these). Seconds until the last source ends:

| case | 4 in flight | 40 | aborted |
| --- | --- | --- | --- |
| 4 to 12, equal links | 5.2 | 5.2 | 0 |
| 4 to 4, one link at a tenth (floor 6.6) | 7.4 | 7.4 | 0 |
| 1 to 4, each at a quarter (floor 5.1) | 5.8 | 5.6 | 0 |
| 40 to 40, links from 0.1 to 2 Gbit/s | 46, median 43 | 47, median 42 | 0, 1 |
| 4 to 4, after one link collapses | 7.1 | 11.5 | 4, 25 |

On kernel queues, single runs on a machine with a load average of 11 from other work, with no aborted attempt:

| | no flags | `--slow r1h0=1gbit` |
| --- | --- | --- |
| With the window scheduler of 0.4.0 | 5.1, 8.1 | 9.0, 9.4 |
| With paced rates, and the last variant below | 5.8, and no VM left its plan | 8.3; 7.6 with 40 in flight |

## What failed

- **Filling all 40 slots once the planned host was not slow.** On the uneven rack the slow sources then took shares of links whose own
  sources had already bound everything: 66 s and 352 aborted attempts, against 46 s and none with 4 in flight. A source now fills its slots only
  if every rate that it sees is within 15% of its own, or if the operator has set a bandwidth limit. Otherwise `max_in_flight` is only a bound.
- **A short queue for each destination alone.** With 40 slots, each source kept two VMs on every spare, the slowest link became competitive,
  and two sources met on it at the end: 8.5 s against 7.4 s. The source's whole queue is bounded too.
- **Cancelling only for a host that the source had measured as faster.** When a link collapses under every slot, no other host is ever
  measured. One attempt may now be cancelled as a trial, if that could save 30 s. It is wasted if the source's own link is the limit.
- **Judging the planned host anew for each VM, at two thirds.** It gained 0.4 s with one slow link. But a source whose destinations were all
  equally slow returned to one of them (19 s against 5.8 s), and the uneven rack took 86 s.

## Stragglers on a shared destination

At the end of the uneven rack with 40 slots, five or more sources choose the same spare from reports that are a second old. Each took its share of
that link as permanent, so three cancelled within 0.6 s, although each cancel speeds up the others. Eight fleets (seeds 1 to 8 of the test's link rates), in virtual time:

| option | aborts in all, and most in one fleet | mean time of the last source |
| --- | --- | --- |
| Time to finish at the source's share | 37, 6 | 49.3 s |
| Also leave a slow host only for a gain of a quarter | 46, 11 | 48.7 s |
| Mean of the times at the share and at the destination's whole rate (chosen) | 11, 4 | 50.6 s |

So the cancels were not useless: a third as many cost 2.5% of the drain. With the default of 4 slots, seed 1 has no abort either way. The sources still meet on one spare.

## Not solved

A link that is ten times slower gets no more VMs after the first two, which leaves 3% of that rack's capacity unused. A host that was slow is not
measured again in the same drain. The plan does not learn rates from earlier drains.
