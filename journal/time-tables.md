# Where the time goes

The main job on 94 rented machines of 4 cores: 40 sources, 40 destinations, 13 backend hosts, and one machine for etcd. It has 1,600 guests and Relay's full channel traffic,
with 8 GiB a source, a tenth of the real size. The network is a tunnel that runs on the machines' own cores. Its speed varies between runs, and the processors differ by up to a factor of 2.

The **limit** is the guests' 320 GiB over the rate that bare TCP carried on the 40 pairs at once, beside the same channel traffic, during the run's warm-up.

## 0.6.0

One run, in which bare copies disturbed six sources for 8 s. No checker found a violation.

| | |
| --- | --- |
| The drain | Not ended after 420 s, over seven times its limit |
| The limit | 57 s, at 5,720 MiB/s |
| Sources finished | The first after 40 s, half after 86, 90% after 159. Two still held 17 VMs at 420 |
| Sources' cores, up to the 90% | 5% copying pages, 9% the rest of the daemon, 29% the tunnel and kernel, 14% stolen, 43% idle. No disk |
| An operation, p50 / p99 / longest | 11 / 112 / 1,081 ms; before the drain, 11 / 95 / 557 |
| Why the last were last | Their planned destinations lost 60% of their CPU time to other tenants, and they had used up their quotas on eight spares. They went on at 3 to 10 MiB/s, while other destinations had 150 GiB free |

The machines were not busy, and the tail was longer than the rest. So the schedule comes first.

## The question for the next run

With room on demand, does the last source end within 1.5 times the limit, when some machines are slow and the network jitters? One machine cannot answer that: its hosts share
their cores, so none is slow by itself, and it cannot carry 40 copies beside the full traffic. The 94 machines are the fewest that give each host of the rack its own.
