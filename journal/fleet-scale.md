# What one host pays for the size of the fleet

No host may keep a connection, a watch or a table entry for each host or VM. These runs check that in
the simulator, whose standard error gives the load per host for each virtual second. Its directory
takes 12,500 writes a second and has no batching, so it is slower than the product's etcd client. It
has no TLS sessions, sockets or threads, so real hosts need more memory than this.

## A fixed number of peers

`scenarios/fleet-2000.toml` with 5, 25 and 100 racks of 20 hosts, 8 backend hosts and 32 backends for
each 100, a 320 MiB/s link, and `--traffic-scale 0.02`. The directory's leader is killed 1 s after the
warm-up and a backend host 3 s later, for good; after 9 s, rack 0 drains. Every run exits 0.

| | 108 hosts | 540 hosts | 2,160 hosts |
| --- | --- | --- | --- |
| links, mean / max | 21.7 / 28 | 21.7 / 28 | 21.7 / 28 |
| links during the drain, max | 43 | 47 | 47 |
| connections at start-up, per link | 1 | 1 | 1 |
| simulator's peak memory over hosts, with 40 guests each | 3.3 MiB | 2.3 MiB | 2.0 MiB |
| directory requests to register | 5 | 5 | 5 |
| directory requests to create 40 VMs, mean | 39 | 140 | 262 |
| time to create every VM (the directory's floor) | 0.32 s (0.32) | 1.8 s (1.6) | 8.0 s (6.5) |
| directory requests a second under traffic | 0 | 0 | 0 |
| leader change: requests, new connections | 0, 0 | 0, 0 | 0, 0 |
| dead backend host: requests a second, max | 4 | 5 | 5 |
| dead backend host: new connections | 0 | 0 | 0 |
| drain: requests and records read a second, max | 62, 140 | 62, 140 | 62, 140 |

Virtual watches do not reconnect, so the leader change shows only that nothing above the etcd client
reacts to it. Virtual hosts take no CPU time; the busiest host's packets a second stay near 3,500 at
every size.

## What does grow

Creating every VM in the same instant overloads the directory, and `StoreClient` then sends copies of
requests that are only queued.

| 2,160 hosts, 80,640 VMs | requests per host | time |
| --- | --- | --- |
| a directory that queues without bound; each call sends its own copies | 28 a second, without end | stopped after 12 s with no progress, as answers came after their timeouts |
| it refuses writes beyond 5,000 queued, as etcd does | 464 | 8.3 s |
| and calls that nothing has overtaken share one copy per interval | 262 | 8.0 s |

The first row was the simulator's fault, but shows that the client relies on etcd shedding load. The
rest is retries of refused writes. A window of writes per host was not tried: 2,160 hosts with even
three each exceed that queue.

## Whole scenarios

On one 32-core machine with other work on it (load 15 to 90). No run had a violation or a failed
operation, and each had a stall p99 of 3 ms, which is the simulator's floor of three 1 ms ticks.

| scenario | scale | operations | migrations | threads | wall time | CPU | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fleet-2000` | none | 177 million | 1,600 in 10.2 s | 32, at idle priority | 233 s | 2,670 s | 5.8 GiB |
| `fleet-2000` | none | 177 million | 1,600 in 10.2 s | 8, with about 3 cores | 940 s | 2,900 s | 5.8 GiB |
| `fleet-10000` | traffic 0.1 | 41 million | 16,000 in 11.5 s | 8 | 333 s | 1,300 s | 6.4 GiB |

In `fleet-10000`, ten racks drain at once among 10,250 hosts. The other racks have 4 guests per host
and a hundredth of the traffic, before the scale. A draining host read at most 121 records a second,
as in the smaller fleets. The fleet as a whole made about 20,000 directory requests a second, reads
included, so ten such racks are near the limit of one etcd cluster.

These runs predate [admission control](etcd-overload.md).

## 400 real hosts on 32 cores

Before its drain, `fleet-wide-400` already keeps 27 cores busy with 500,000 packets a second. Nearly each packet wakes a process with cold caches, and the profile is flat:
the kernel has 36% of the busy time, our code 27% and OpenSSL with the cipher 17%. The drain takes the remaining cores.

In a 3 s scheduler trace of the drain, the longest waits for a core were 149 ms for a host loop, 311 for a send thread and 493 for etcd. Bare UDP pings between idle processes beside it took 17 ms at most,
so only busy processes wait that long. With a quarter of the traffic and 16 MiB/s for each source, the same links and moves had a longest operation of 22 ms.

334 hosts had run their send thread, for 4% of the machine. A loop that waits 10 ms for a core counts as saturated, and its packets then waited for a second thread. Small packets now stay on a contended loop.
Alternating runs, in which [the session memory](session-memory.md) and [the look-up window](retry-collapse.md#look-ups) changed too:

| | before | after |
| --- | --- | --- |
| longest operation, ms | 870, 367, 487 | 612, 288, 286 |
| stall p99, ms | 282, 166, 202 | 171, 131, 141 |
| drain, s | timeout at 120, 67, 60 | 96, 59, 44 |

The outer host withheld less CPU time in each later run, which favours the second column, and the ranges of the first and last rows overlap. So the gain's size is not established.
With the later page pacing and flush intervals, two runs on a Xeon drained in 19 and 24 s, with longest operations of 305 and 280 ms.
