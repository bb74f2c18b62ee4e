# Scheduling a drain from one view

The solver has since been [replaced](plan-edits.md). The trials, the weights and the reports are as described here.

## Problem

In 0.6.0 each source acted alone ([late binding](late-binding.md)). On 94 machines two sources used up their quotas on eight spare hosts, and then fed destinations
that had lost 60% of their CPU time at 3 to 10 MiB/s, while 150 GiB were free elsewhere. The drain had not ended after seven times its limit. The simulator showed two more faults of the same design.
A source with four times the bytes got an equal share of a common link and ended alone. And under a full uplink every source took its destination for slow, which separated 87% of the siblings.

## Options

| option | result |
| --- | --- |
| Repair each source's own balancer: read more spares, and weight shares by a number in the plan | Not built. Room on demand needs the other sources' remaining plans, a weight needs their remaining bytes, and a trial's result is worth having once for all. Each source would read every report from etcd |
| Cap the rate of the sources that are ahead | Not built. The scheduler does not know which links are shared, and a wrong cap idles a link. A weight cannot |
| Probe an idle host beside a lone transfer, to see where the queue is | Not built. It doubles the probes, and says nothing of a source whose processors are the limit, so trials would still be needed |
| **Sources report to one solver, which sets weights and binds the next few VMs** | Below |

`RackSolver` is a pure function of reports, candidates and the time. `RackScheduler` runs it on one of the drain's destinations, and `SchedulerClient` is the source's side. The plan still proves that
the drain fits, and is what a source follows without an answer. So a scheduler's death costs 1 s and its measurements. The balancer, the quotas, and the rates that destinations published in etcd are gone.

## Results

`cutover simulate`, one run each, in seconds of virtual time.

| case | limit | 0.6.0 | now |
| --- | --- | --- | --- |
| 40 to 40 at 10 Gbit/s, two destinations at 400 Mbit/s, 5 GiB to spare on each | 7.2 | 83.3; 8.4 with no slow host | 10.3, with 91% of the pairs together |
| 20 to 20, links from 0.8 to 1.6 Gbit/s, two destinations at 60 Mbit/s | 20.7 | 174.5 | 23.8 |
| Six sources on one downlink, one with four times the memory | 14.5 | 22.0 | 15.7 |
| Ten sources behind a full uplink | 137.4 | 146.9, with 14% of the pairs together | 145.0, with all |
| Ten sources in five racks, and one empty rack beside eight that have room | 74.2 | 99, with 10 aborts | 85.4, with none |
| Three drains at once in a fleet that is 80% full | 46.4 | 50, with 226 refused attempts | 49.9, with 112 |
| Three sources whose guests each dirty a third of their uplink | 6.4 | 13.3 | 8.0, from the new throttle and block resends, and not from scheduling |

On 94 machines the first version of this design ended in 206 s on a limit of 49, where 0.6.0 had not ended at 240. The last source had lost half of its own CPU time. But the median source took 95 s against 71,
and the first 72 against 46. The two rules for noisy paths below followed from that, and have not run on those machines.

Twenty fleets that nothing was tuned to (`tools/drawn_fleets.py --first-seed 300`, commit 5568d0a) have a median of 1.09 times the limit, and 17 are within 1.25. The others take 1.77 (seed 317), 2.11 (319) and 2.82 (314).
The report names `more_work`, `more_work` and `slow_destination` for them, and they were not traced. Between 64 and 97% of the pairs stay together.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Trials, and room on demand | two slow destinations | 83.3 | 11.9 |
| Cancel for a gain of a tenth and one averaging window, not a third and 2 s (with the exact room and the squared weights) | the same | 11.9 | 10.4 |
| Weights in the additive increase | large source | 22.0 | 21.7 |
| Weights in the tolerance for noise too | the same | 21.7 | 17.3; 20.0 if only heavy senders change |
| The square of the ratio of remaining bytes, not the ratio | the same | 17.3 | 15.9 |
| Bound the window and the debt after zero pages | drawn fleet 4, limit 36.0 | 118.9 | 43.6 |

A fluid model of one 170 MB/s path with 4 ms of exponential jitter, whose host is descheduled for log-normal times with a median of 8 ms, gives about the real machines' 0.54 of a bare copy.
Its cells are the share of the capacity, and the mean queue in ms:

| rule | no pauses | paused 15% of the time | 30% |
| --- | --- | --- | --- |
| Weight 1 | 0.96, 1.5 | 0.53, 2.0 | 0.40, 2.7 |
| Weight 1/4, as the fastest sources had | 0.96, 1.1 | 0.47, 1.7 | 0.25, 1.5 |
| Weight 4, as the slowest had | 0.95, 3.3 | 0.77, 5.4 | 0.63, 6.5 |
| The first decrease is at most 14% | 0.95, 1.4 | 0.56, 2.2 | 0.39, 2.6 |
| Each round adds a quarter of the noise over its duration | 0.97, 4.3 | 0.79, 5.6 | 0.66, 6.3 |
| A queue must show in three rounds | 0.96, 2.5 | 0.82, 6.2 | 0.73, 7.9 |
| **Above 1 ms of noise there are no weights, and a queue must show in two rounds** | 0.91, 1.5 | 0.77, 4.9 | 0.66, 6.2 |

The chosen rule is the one that gains most without a longer queue on a path that only jitters. Under pauses every gain costs about 3 ms of queue.

## What failed

- **Weights in the additive increase alone.** The fluid model gave shares of 4 to 1, and the simulator gave 21.7 s against 22.0. At 60 MB/s a sender ignores a queue for a few rounds as noise, and for more rounds
  the slower it is. So the fastest sender takes every decrease, which equalizes far more strongly than any increase. The weight now scales that rule too.
- **Scaling that rule at every rate.** A heavy sender at 10 Gbit/s then sat out its own queue, and the peers' p99 rose from under 2.2 ms to 2.5. It now applies only to the rule's floor, so only at low rates.
- **Counting every attempt of the last 2 s against a destination's room.** Usages are up to that old, but on average far younger. With little room no host seemed to have any, and VMs went back to the slow destination: 12.4 s against 8.5 on
  12 sources. Reports now give the starts by age, and only those after the usage's own time count.
- **Filling all slots while the candidates were still being read.** With 40 in flight, a lone source bound every VM to its slow destination in that 100 ms: 46 s against 5.5.
- **Taking a busy host that was not yet measured for a fast one.** Equal slow links then ran trials on each other: 6 host pairs against 4.
- **Cancelling for a trial without waiting 2 s.** A slow source with jitter then wasted an attempt (`SlowSourceTest`).
- **Blaming the scheduler for the drawn fleets.** Three of them took 3 times their limit or more, and the report said `slow_path`. A trace showed sources that sent nothing for 80 s. After a run of zero pages, batches are estimated at 1/64 of their size,
  so a window held 64 times its size once data followed. That overloaded the path, the rate fell to 1 MB/s, and the 80 MB that had already arrived were then repaid at that rate. A window now holds at most 4 times its size, and the debt is at most 250 ms.
- **Turns for hot guests by weight** ([patch](rack-scheduler-turns.patch), for the commit that added it). Sources whose guest dirtied over a third of their rate queued for a weight of 4, and had 1/4 meanwhile. Before block resends it took 11.5 s against 10.8.
  I did not trace why. A source that waits still sends its hot pages, only more slowly, so a turn probably has to stop that flow and give its link to cold pages.
- **Rejecting every copy toward a draining host that was incomplete after 5 s.** That freed the host from a paused drain, and also failed a slow `migrate --to` that 0.6.0 completes. A source's keepalive now says
  that its drain is paused, so there is no timeout.
- **A move without a destination meant "as planned".** After a failure there, the source chose by itself, and restarted a cancelled VM on the slow host. Moves now always name the host.
- **A failed trial lowered the source's peak rate for good.** If its planned host was down during that trial, a lone source never looked again: 239 s against 60.
- **Ending slow start sooner on long rounds.** It helped one seed of a slow, jittery source, and held a fast guest's writes for 241 ms (`LogPacingTest`).

## What this solver left open

- Two slow destinations cost 1.43 times the limit on a drain of 7 s. About 1 s passes before the trial has a result, and a new path beside a running one takes several hundred ms to get its share.
- Remaining bytes count zero pages and ignore compression, so weights and goals are wrong for sources whose memory differs in that.
- The solver moves single VMs in the source's order. It does not know which VMs talk to each other, so a source that must split separates them at random. On the real machines 69% of the pairs stayed together.
- It sees only the next eight VMs of a source, and does not exchange planned VMs to free a hole for a large one. It never moves a VM off a host that is not draining.
- Drains do not share a scheduler, so they can count on the same room. Admission refuses the loser.
- A lone transfer still names `path` when its source's link is the limit, although a failed trial has shown that.
- A dry run counts zero pages and no uplink.
- The code is larger: the scheduler's four parts have about 1,300 lines with their headers, where the balancer had 420.
