# A core for each host loop

## Problem

`quarter-rack`'s stall p99 is about [the longest wait of any backend's loop](stall-tail.md), and most waits were behind page threads and etcd
while other cores were idle. Slices, nice levels and yields had shortened them and not removed them. Pinning each loop had failed earlier, because the
other threads still woke on its core. So this time every other thread, etcd and the benchmark's coordinator avoid the loops' cores.

Each figure is one run on a Zen 3 with Linux 6.18, with the options alternating. Each table is another instance of the machine, so compare within a table.
Times are in ms.

## Pinning

| `backend-storm` | bystander p99 over its baseline | stall p99 |
| --- | --- | --- |
| Shared cores | 1.25, 1.38, 1.35, 1.23, 1.14, 1.33 | 5.0, 4.5, 3.9, 4.3, 9.4, 3.7 |
| **Pinned** | 1.16, 1.09, 1.06, 0.98, 1.16, 1.20 | 2.0, 2.2, 2.4, 4.4, 6.5, 3.0 |
| Pinned, polling between batches | 1.18, 1.10, 1.53, 1.20, 1.16, 1.29 | 2.8, 4.1, 3.5, 2.8, 4.7, 4.1 |
| Shared, polling | 1.25, 1.20, 1.37, 1.08, 1.43, 1.37 | 3.2, 3.5, 4.1, 3.4, 6.0, 4.9 |

The drain took 0.28 to 0.34 s with each, although page threads had half of the cores when loops were pinned.

| `quarter-rack` | stall p50 | stall p99 | blackout p99 | CPU per operation, µs |
| --- | --- | --- | --- | --- |
| Shared cores | 1.1 | 2.2, 2.3, 2.1, 2.8, 2.0, 2.0 | 0.9 to 1.2 | 14 to 15 |
| Pinned | 0.8 to 1.0 | 4.0, 2.7, 1.3, 2.0, 4.7, 2.5 | 0.5 to 0.6 | 14 to 15 |
| Pinned, polling | 0.7 to 0.8 | 2.9, 1.4, 1.4, 1.9, 6.5, 1.3 | 0.4 to 0.8 | 25 |

Polling takes each busy host's whole core, and had the worst run when the outer host withheld time. It is `channel.busy_poll`, and off.

## Leaving the core

I had expected pinning to lower the p99, and it raised it. In the loops' traces, one or two cores of each run woke 3 to 5 ms late, in bursts about once a second. That fits the
kernel's `kdamond`, which I had seen before; these traces do not name the thread. An unpinned loop would have woken elsewhere.

| `quarter-rack` | stall p99 | blackout p99 |
| --- | --- | --- |
| Pinned | 2.2, 2.6, 1.5, 1.6, 1.4, 1.4 | 0.5 to 0.6 |
| Any loop on any of the loops' cores | 1.7, 1.9, 2.4, 2.2, 2.1, 1.7 | 0.9 to 1.1 |
| Its own core or a shared one, and back after 4 ms | 1.7, 1.8, 1.7, 1.8, 1.6, 1.9 | 0.8 to 1.0 |
| Pinned, and only the backends poll, for 2 µs more per operation | 1.7, 1.5, 1.3, 2.8, 1.1, 1.3 | 0.5 to 0.6 |

So a loop became free to leave only after a late wake-up, for 10 s. **That made a drain of one host worse than plain pinning.** My explanation is that those loops do not batch,
so packets woke them among the page threads, and their waits there renewed the 10 s.

| option | `host-drain-2gib` with guests of 384 MiB: worst stall | `quarter-rack`: stall p99 |
| --- | --- | --- |
| Leave after any late wake-up | 1.5, 1.5, 1.6, 1.6, 2.1, 1.6 | not run |
| Never leave | 0.4, 2.0, 0.4, 1.1, 0.4, 2.3 | 3.1, 2.9, 3.2, 2.3, 1.4, 2.2 |
| **Leave only while batching, and only for lateness on its own core** | 0.4, 0.4, 1.4, 0.4, 0.4, 0.9 | 1.8, 2.2, 2.4, 1.6, 1.3, 4.1 |

The outer host withheld 0.3 to 7.6 s in those runs of `quarter-rack`, and over 3 s in the second and third of each row.

## Which cores

I first took the last cores. On the Zen 5, `backend-storm-50000` then had two modes. The backend was on core 30 in four runs, with ratios of 1.05 to 1.15, and on core 31 in four,
with 1.2, 2.4, 2.6 and 3.9. Core 31 served the disk's interrupts, and etcd writes during a storm. With the cores that have had the fewest device interrupts, six runs
on a busier outer host had 1.1 to 1.8.

## Who chooses

- Several clusters may share a machine, and two loops that are pinned to one core would be worse off than any that float. A loop therefore claims its core by binding an abstract
  socket, which ends with its process. Claims do not cross network namespaces, so containers that share cores need `loop_cores` or cpusets.
- A default for new threads (`pthread_setattr_default_np`) would have been one call. But `pthread_create` then fails once the cpuset has moved, which would end the host. So each class that starts threads keeps a mask.
- `rack-drain` has three hosts for each core, and reserves none.

**The cost** is that a local cluster with 16 hosts and no bandwidth limit copies on 16 of 32 cores. A long copy among that many hosts was not timed, and may take up to twice as long;
`reserve_loop_cores = false` undoes it. A host on its own machine gives up one core of at least eight.

## Three cores

A host of `tools/fabric.py` has three cores, and reserved none. In a scheduler trace of one `fabric-heavy-traffic` drain, the ten loops waited over 1 ms behind their own page threads 535 times,
for up to 5 ms. A source's page threads used 5 to 6.5 s of CPU time for 5 GiB, so two cores carry 10 Gbit/s. The default now starts at three cores in place of eight.

These runs alternated on a machine that other work overloaded, so the drains are slow and the tails are not the product's alone. Times are in ms.

| option | stall p50 | stall p99 | operation p99 | drain, s |
| --- | --- | --- | --- | --- |
| Shared cores | 4.4, 5.2, 6.0 | 14, 13, 23 | 4.1, 4.8, 6.4 | 12.0, 12.6, 11.7 |
| **A core for the loop** | 2.8, 2.4 | 7.0, 16 | 2.3, 2.4 | 12.0, 13.2 |
| Page threads yield even when contended | 4.5, 7.8 | 9.5, 32 | 4.0, 10 | 13.2, 50 |
