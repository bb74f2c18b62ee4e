# Scheduling a drain from one view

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

RESULTS

## What each change gained

GAINS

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
  so a window held 64 times its size once data followed. That overloaded the path, the rate fell to 1 MB/s, and the 80 MB that had already arrived were then repaid at that rate. A window now holds at most 4 times its size, and the debt is at most 10 ms.

## Not solved

OPEN
