# What broke on real machines

[docs/real-machines.md](../docs/real-machines.md) describes the machines and lists the latest runs. Their network is a tunnel that
costs about 30 µs of CPU a packet, so it is slow, uneven, and slower under load.

## 8 machines: batching ignored the round trip

Three sources, three destinations and a backend host ran Relay's traffic per host. An idle bare round trip took 1.2 ms back to back
and 2.9 ms at 5 ms intervals, and one TCP stream carried 216 MiB/s.

| batch interval | CPU per operation | stall p50 | stall p99 |
| --- | --- | --- | --- |
| ignores the round trip | 12 µs | 15 to 55 ms | 68 to 177 ms |
| follows the round trip | 6 µs | 12 to 23 ms | 56 to 73 ms |

Afterwards the baseline was 6 to 11 ms at p50 and 10 to 19 ms at p99, and the drain took 13 to 16 s. A bare UDP ping beside the
drain had a p50 of 3 to 7 ms, and spikes of 46 to 57 ms on the path from source to destination only, which explain the p99. The
larger runs therefore have such a ping beside them.

## 94 machines

With version 0.1.0:

| network | idle | beside the channel traffic |
| --- | --- | --- |
| median round trip, source to destination | 2.6 ms | 3.7 ms |
| TCP on all 40 paths at once: least, median, most | 51, 160, 437 MiB/s (4 streams) | 18, 55, 223 MiB/s (1 stream) |

With the scenario's cap of 64 MiB/s, the loaded paths carry 1,960 MiB/s together, and the slowest needs 36 s for one host's guests.

| run | stall | baseline | bare ping | blackout | longest operation | drain, s | exit status |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 35 / 111 | 20 / 57 | 8 / 77 | 10 / 71 | 226 | 33.5 | 3 |
| 2 | 35 / 112 | 21 / 53 | 8 / 76 | 9 / 62 | 201 | 28.9 | 3 |
| 3, with retuned batching | 38 / 122 | 22 / 40 | 7 / 67 | 10 / 71 | 251 | 47.4 | 3 |
| `late_frames = "peers-resend"` | 38 / 106 | 23 / 42 | 8 / 81 | 13 / 70 | 213 | 30.9 | 3 |
| `--cut aligned` | 81 / 210 | 23 / 42 | 8 / 71 | 56 / 165 | 349 | 50.2 | 3 |
| no migration, bare TCP for 4 s | | 23 / 86 | 8 / 70 | | 136 | | 0 |
| earlier build | 31 / 98 | 20 / 110 | 7 / 64 | 8 / 45 | 186 | 41.6 | 1 |
| earlier build | 29 / 101 | 22 / 90 | 6 / 66 | 8 / 42 | 201 | 43.4 | 1 |

The first five moved all 1,600 guests with no violation. The earlier build had a fixed minimum page window, and its runner killed
a healthy backend host during verification, which the checker reported as about 5,700 `channel_state` violations and one VM lost
with a live copy. A third run of that build was stopped after 91 s of draining, with no report.

### The runner killed a healthy host

Two runs reported about 5,700 `channel_state` violations and one VM lost with a live copy. The log showed a backend's machine
"silent for 15 s" during verification. An operation over 10 ms was logged singly in case a fault excused it, and here the median
was 10 ms. A backend's ledger grew toward its limit of 96 MB, all ledgers crossed one link at once for 20 s, and heartbeats
queued behind them. The machine killed its host, as it must, and the checker then found the backend gone.

A run with only unplanned faults now logs from 100 ms, and 16 machines send ledgers at a time. A host's peak overhead fell from
135 to 45 MiB, and no machine has been lost this way since. The two changes were not measured apart. A machine that really fails
during verification would still show as violations.

### The slowest path sets the drain time

Half of the sources finished in 10 to 13 s, and the last took 42 s. Their rates, 8 to 25 MiB/s, matched the page window's minimum of
128 KiB per round trip, and the idle links carried 51 to 437 MiB/s. The guess was that the window took jitter for its own queue.
It now keeps 10 ms of the link's peak rate, up to 2 MiB.

| page window | drain, s | stall p50, ms | stall p99, ms |
| --- | --- | --- | --- |
| minimum 128 KiB | 41.6, 43.4, and one stopped after 91 | 29 to 31 | 98 to 101 |
| minimum from the peak rate | 33.5, 28.9, 47.4 | 35 to 38 | 111 to 122 |

The guess was at most half right. A slow source now had 2 MB queued in its socket and a TCP round trip of 27 ms, so its path was
full. The mistake was to measure the links while idle: beside the channel traffic, bare TCP carried 18 to 223 MiB/s, and different
paths were slow in different runs. The change stays because it bounds the collapse, at the price of up to 10 ms of queue on a link
below 200 MiB/s. The runs were not alternated and overlap, so its gain is not established. Since these runs, the
minimum enlarges only a window that is full.

Not tried: giving a source a second destination when its path is slow.

### Faults

Nothing broke. After a 5 s partition the drain took 49 to 54 s where 32 is possible. The sources had tried every destination
during it, and afterwards no longer had one each.

## 254 machines

With version 0.1.0, on 1,228 cores:

| tenants' factor | loaded round trip | stall | baseline | bare ping | longest operation | moved | drain, s | exit status |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.005 | 3.1 | 34 / 116 | 5 / 38 | 7 / 41 | 287 | 1,600 | 66.3 | 3 |
| 0.02 | 7.8 | 48 / 156 | 14 / 54 | 15 / 45 | 46,227 | 1,544 | timeout at 90 | 1 |
| 0.02, `window_bytes = "1MiB"` | 5.7 | 48 / 150 | 10 / 40 | 12 / 41 | 20,852 | 1,585 | timeout at 160 | 1 |

### Creating 80,640 VMs overloaded etcd

Five members shared 8 cores. With every host creating its 40 VMs at once, transactions waited past the 3 s request timeout, so
etcd worked mostly for callers that had given up: one member answered 4,215 and failed 31,412. There were 8 further elections,
each of which restarted watches. After 185 s about 72,000 VMs existed, and the run was stopped.

`cutover bench` then let 40 hosts create at a time. That took 53 s, with no election and 71 failures in 18,600 transactions on
one member. It paced the caller and did not fix the hosts, which shared one retry among queued calls but did not limit first
attempts.

### The start of traffic overloads it again

For about 10 s from the start of traffic, etcd's machine was saturated with almost no writes. Its log had reads of single VM
records, one member had about as many descriptors as there are hosts, and there were 4 elections. The likely chain is that late
first acknowledgments caused look-ups, and slow look-ups caused TLS handshakes with the other members. The first migration began
about 6 s late.

### A backend's stream fell behind

With the tenants at a fifth of their traffic, 0.1% of operations took over 1.2 s, and deliveries up to 9.6 s. The slowest was from
a backend to a guest that had moved, and ended only when the traffic stopped, so it was a standing backlog. The guess was the
stream's window of 256 KiB per round trip. With 1 MiB the p999 fell to 129 ms, but the longest delivery stayed at 9.3 s, from the same
backend, so the window is at most part of it, and one run each cannot separate it from noise. At a twentieth of the traffic the
longest operation was 287 ms. That points at the tunnel on that backend's machine or on a 4-core destination, which was not
measured.

Both drains at a fifth timed out with a few sources still copying slowly.

## The same machines after the fixes

The builds differ in [admission to etcd](etcd-overload.md), [loss recovery](loss-recovery.md), the page transport and batching. The machines were
rented anew, so old and new did not alternate, and no gain below can be credited to one change.

| | 0.1.0 | after |
| --- | --- | --- |
| rack-drain: stall p99, ms | 111, 112, 122 | 114, 107, 95 |
| rack-drain: drain, s | 33.5, 28.9, 47.4 | 23.2, 26.9, 27.8 |
| fleet: creating the VMs | stopped after 185 s; 45 to 57 s when paced | 21.3 and 21.6 s |
| fleet: the start of traffic | etcd saturated for 10 s; 4 elections | about 2 of its 8 cores; none |
| fleet at 0.02: longest operation, and delivery | 46 and 21 s; 9.6 and 9.3 s | 0.73 s; 0.53 s |
| fleet at 0.02: drain | timeouts at 90 and 160 s | 108.7 s |

On the rack, the longest operation of each run was 28 to 55 ms above the longest bare ping. The median operation took 9.5 ms on a round trip of 4, with the machines half
idle; batching is the likely cause, and was not varied. A few machines dropped up to 46 datagrams a run from a full receive buffer, of a socket that was not identified.

The slowest path still sets the drain time. On the rack the slowest source was a different one in each run. In the fleet the sources ended evenly between 12 and 109 s, at
6 to 55 MiB/s. Whether the tunnel or the page window limits them there was not measured. Not fixed.

By the end of registration etcd had about two descriptors a host, and kept them. Hosts on other machines start while the members do, so
they probably leave a member that is not yet listening and keep both connections. Not investigated further.

### A small rehearsal promised too much

63 hosts on 7 machines carried the fleet's full tenant traffic with a round trip of 4.8 ms, at 41,000 packets a second a machine. On 254 machines the same traffic had a round
trip of 19 ms at 22,000. Presumably the tunnel is less efficient when it has many peers.

### Verification killed healthy hosts again

The run at full traffic also had a planned fault. That lowers the threshold for logging single operations from 100 ms back to 10, below the bare round trip. The coordinator held 17 GiB
of ledgers, and about half of the machines were still to come when the run was stopped. Each machine's ledgers were one message, its heartbeats waited 15 s behind that, and it killed its
hosts. Sending 16 at a time had only hidden this.

Ledgers now travel in chunks of 256 KiB. On a link of 4 Mbit/s between two network namespaces, with a silence timeout of 2 s, the old build lost its machine and the new one did not
(one run each). That has not run on real machines, and the ledgers are as large as before.

## Version 0.3.0

Two of its eleven runs on eight machines exceeded 200 ms, against none of 0.2.0's, whose worst had 197 and 200. In the run with 2,303 ms, the
backends' streams toward one source backed up for seconds, and that source drained last. Its machine had lost a third of its busy time to its outer host over the series,
and had nearly all of the socket buffer overflows. I suspected the new [outage window](catch-up.md#a-paused-guest-host), the cap on the
timeout's margin, or the shorter [batches](batching.md) under steal, and tried to provoke it on the same machines, alternating:

| condition | 0.2.0: longest operation, ms | 0.3.0 |
| --- | --- | --- |
| Six busy loops beside two of the sources, on 4 cores | 116, 128, 166 | 99, 110, 124 |
| One source at 140 Mbit/s, with up to 60 ms of jitter that reorders packets | no report within 45 s; 3,108 | 699; no report within 45 s |

Neither shows a regression, and neither rules one out. The second shows that **both versions collapse on a link that is nearly full and
reorders packets**. I expect that each gap report then repeats frames that are only late, and nothing slows the sender. That guess
was half of the cause: [congestion](congestion.md) has the rest, and the fixes.

## Version 0.4.0

With the same limit and jitter on another eight machines, two runs drained in 51 s with no violation. Their p99 over all operations was 1.8 and 2.0 s, and their longest took 6.7.
**So the windows did not cure this case**, although they did on loopback. Before the drain, the stall's p99 was 73 and 84 ms, so the channels alone fit. My guess is
that the page connections, whose limit of 64 MiB/s is far above the link, fill its queue, and the channels' window yields to them. That was not traced, and no run had a lower bandwidth limit.

## The runs of versions 0.1.0 to 0.4.0

Times are in ms, as p50 / p99. **Bare ping** is the network's floor: during the drain each source's machine sends a UDP packet every 5 ms
to one other machine, and the figure is the longest round trip in each 100 ms. A VM's stall is the longest over many such paths.

### 8 machines

Three sources, three destinations and a backend host each have 4 cores, and run `rack-drain`'s guests and traffic (commit 3917df4).
The idle round trip is 2.4 to 3.2 ms. One TCP stream from each source carries 58 to 92 MiB/s, and 64 to 125 at an MTU of 1,500. Every
run exits 0.

| MTU | stall | baseline | bare ping | longest operation | drain, s |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 21 / 84 | 6 / 11 | 10 / 69 | 111 | 11.3 |
| 60,000 | 30 / 88 | 8 / 16 | 14 / 95 | 133 | 11.3 |
| 60,000 | 16 / 63 | 7 / 10 | 8 / 69 | 116 | 12.7 |
| 1,500 | 10 / 76 | 4 / 7 | 7 / 68 | 130 | 10.7 |
| 1,500 | 13 / 67 | 7 / 16 | 7 / 75 | 129 | 11.1 |
| 1,500 | 12 / 63 | 11 / 18 | 7 / 72 | 129 | 10.4 |

The first run at 1,500 bytes was checked for IP fragments, and had none.

Later versions alternated in pairs on eight other machines, with two backends on the backend host. In the first series, the outer hosts
withheld up to a third of a machine's busy time. Bandwidth and bare ping were not measured. No run had a violation.

| version | runs | stall p99: median, range | longest operation: median, range | drain, s | runs that exit 3 |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 11 | 79, 57 to 96 | 119, 96 to 200 | 14 to 29 | 0 |
| 0.3.0 | 11 | 86, 60 to 245 | 122, 86 to 2,303 | 13 to 33 | **2**, at 263 and 2,303 ms |
| 0.3.0, in a second series | 3 | 61, 57 to 95 | 91, 85 to 140 | 10 to 12 | 0 |
| 0.4.0, in that series | 4 | 64, 61 to 91 | 105, 90 to 112 | 10 to 11 | 0 |

The cause of those two is not known; [the journal](real-machines.md#version-030) has what was tried.

**A source whose link is too slow for its drain breaks the 200 ms bound.** With one source at 140 Mbit/s and up to 60 ms of jitter, and a bandwidth limit of almost four times that, two runs
of 0.4.0 took 51 s, and their longest operations 6.7 s. The page copy is the suspect, so keep `migration.bandwidth` below what the link has left after channel traffic.

### rack-drain on 93 machines

Each host has a machine with 4 cores, which is about half busy (commit dc9a499). The median round trip from source to destination is 2.8 ms
when idle, and 4.1 ms during the drain. Idle, four TCP streams on each of the 40 paths at once carry 67 to 347 MiB/s, with a median of 155.

| run | stall | baseline | bare ping | blackout | longest operation | longest bare ping | aborted attempts | drain, s | exit status |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 31 / 114 | 19 / 54 | 9 / 74 | 8 / 61 | 244 | 189 | 11 | 23.2 | 3 |
| 2 | 30 / 107 | 22 / 61 | 8 / 68 | 9 / 59 | 210 | 179 | 1 | 26.9 | 3 |
| 3 | 31 / 95 | 19 / 42 | 8 / 70 | 9 / 53 | 181 | 153 | 4 | 27.8 | 0 |

Each moved all 1,600 guests, and checked 59 to 70 million operations. Half of the sources were empty after 11 s. The aborts are handoffs
that timed out after 50 ms.

### fleet-2000 on 254 machines

2,160 host processes run 80,640 VMs, 8 or 9 hosts to a machine (commit 203eed8). The machines of the draining rack and of its 13 backend
hosts have 6 cores, the first has 8, and the rest have 4: 1,126 in all. The draining rack has its full traffic. The idle round trip is
3.0 ms. Bandwidth was not measured.

Starting the hosts takes 14 s. Creating all VMs at once takes 21 to 22 s, and connecting their channels 2 s, with no election and no new
connection to etcd.

| tenants' `traffic_factor` | loaded round trip | stall | baseline | bare ping | longest operation | moved | drain, s | exit status |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.02 | 6.5 | 46 / 127 | 11 / 49 | 13 / 53 | 731 | 1,600 | 108.7 | 3 |
| 0.1, the scenario's; etcd's leader killed for 5 s | 19.4 | | | 29 / 77 | | 1,041 | timeout at 110 | no report |

The first run checked 503 million operations. Its 99.9th percentile was 118 ms, and its longest bare ping 269 ms.

In the second, the tunnel's delay was seven times its idle one, and memory moved at 6% of the cap. The leader's death caused one
election and no visible rise in requests, and only that member's watches restarted. Verification did not end, so **that run was not checked**.

### Faults

These runs are of version 0.1.0, and were not repeated. Each has 4 sources, 4 destinations and 2 backend hosts, each on a machine with 4 cores, and 160 guests at Relay's traffic.
`migration_bandwidth` is 24 MiB/s, so an undisturbed drain takes 27 s. Faults come from outside, during the drain, once each.
Every run had **no violation, no VM lost with a live copy**, and no lost VM or failed operation that a dead host does not explain.

| fault | lost VMs | aborted attempts | longest healthy operation | drain, s | exit status |
| --- | --- | --- | --- | --- | --- |
| power loss of a source, started again | 34, not yet moved | 0 | 127 | 26.9 | 0 |
| power loss of a destination, started again | 1, already moved | 39 | 104 | 42.6 | 0 |
| power loss of a backend host | its 2 backends | 0 | 65 | 26.9 | 0 |
| power loss of a machine with an etcd member and a source (no dedicated machine) | 36, not yet moved | 0 | 88 | 29.2 | 0 |
| partition between the racks, 5 s | 0 | 287 | 5,332 | 53.8 | 3 |
| one-way partition, sources to all other hosts, 5 s | 0 | 256 | 5,646 | 49.0 | 3 |
| 1% loss of what each host sends | 0 | 0 | 95 | 27.0 | 0 |
| a destination destroyed, and replaced 50 s later (8 MiB/s: 80 s undisturbed) | 8, already moved | 32 | 75 | 129.2 | 0 |
| wall clocks off by up to 10 minutes, and two stepped by 1 hour (2 hosts a machine) | 0 | 0 | 159 | 27.4 | 0 |

The partitions exit 3 because the runner does not know of them, and so counts the operations that crossed them as healthy.

## Slow starts on 94 machines

Hosts of version 0.5.0 took 54 s to start there, and 11 s with as many namespaces on one machine. Their logs showed the delay growing with the machine's index.
The wait before registration mixed the machine's monotonic clock with the host loop's, which `cutoverd-bench` sets to the coordinator's. It now uses the loop's, and a whole run on 34 machines takes 31 s.

## The rack in 0.5.0

`rack-untuned` drains 1,600 guests of 64 and 384 MiB. The runs used the same machines, in this order, and each exits 3 for its longest operation.

| version | stall | its baseline | blackout | longest operation | aborted attempts | drain, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 47 / 172 | 40 / 123 | 12 / 74 | 542 | 6 | 169 |
| 0.4.0 | 39 / 301 | 31 / 83 | 12 / 52 | 1,550 | 4 | 140 |
| 0.5.0 | 33 / 115 | 24 / 145 | 12 / 58 | 312 | 2 | 65 |
| 0.5.0 | 36 / 149 | 26 / 74 | 12 / 68 | 477 | 2 | 107 |
| 0.5.0, with 5% loss on one destination and 40 ms of delay on another | 37 / 144 | 24 / 66 | 12 / 108 | 656 | 6 | 69 |

The stall's p99 is 1.4 times its baseline in the median run, against a target of 1.3. The network sets these tails: with no migration, the longest operation takes 125 to 176 ms.
In the first run a bare UDP ping took 5.1 / 47 before the drain and 5.2 / 42 during it, and up to 249. An operation before the drain takes 9 to 13 ms at p50, or about two such round trips, against a target of 1.5.

Half of the VMs move in about 25 s, and one source then sets the drain's time, in both versions. That misses the target of 1.5 times the median source.
While it finished alone in the first run, one pair of machines had a bare ping of 21 ms at p50; its bare copy rate was not measured.
