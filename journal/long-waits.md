# Waits of tens of seconds with no fault

## Ring requests

On 94 machines, ring requests took 47 and 137 s while no operation took over 0.6 s, and no check failed. The workload's rings have 32 slots, and a slot is reused after two to three round trips.
The busiest ring gets about 250 requests a second, so it overflows once an operation takes about 60 ms. Further requests wait in the guest, which keeps only the time of the first,
and charges each from that time until the queue empties.

One host's rings with no migration, on 0.5.0. Each cell is the longest operation, and the longest ring request.

| round trip | simulator, 43 s of traffic | real processes, 18 s |
| --- | --- | --- |
| 10 ms | 10 ms; 40 ms | 25 ms; 48 ms |
| 40 ms | 40 ms; 158 ms | |
| 60 ms | 60 ms; 2.0 s | |
| 100 ms | 100 ms; 67 s | 112 ms; 28 s |

So such figures need no hang. A ring request that waits for a lost notification is not of this kind, and has its own check. The original runs' ledgers were not kept, so that they had this cause is an inference.

## Operations

Operations that find a full send log are charged in the same way, so a backlog of 26 s reads as an operation of 26 s. Seven simulated hosts at full traffic, with a drain:

| path | operation p99, and longest, in ms |
| --- | --- |
| Round trip of 3 ms; the backends' link has 600 Mbit/s | 8; 16 |
| The same with 480 Mbit/s, which is about its load | 596; 5,565 |
| 25 ms and 1% loss | 53; 174 |
| 100 ms and 5% loss | 482; 1,004, with ring requests of 206 s |

Three causes of a lasting backlog are known: a link without spare capacity, [a limit that overshot](bugs/bug-shallow-queue-standing-backlog.md), and a stream that needs more than its log of 1 MiB per round trip or repair.
Which of them gave 26 s on 200 hosts is **not known**. That run was not repeated on real machines. In the simulator, which has no contention for cores, `fleet-wide-full` has a longest
operation of 4 ms in 23 million, and `fleet-wide-400` of 6 ms.

## Native guests on a machine short of CPU time

The native workload allows itself about 200 unfinished calls to each peer, which bounds its heap. Its busiest stream needs some 6,000 a second, so it falls behind once an operation
takes about 30 ms. The calls then wait in the guest, before any host has seen them, and are charged as above.

`fabric-native` under `tools/fabric.py`, with one source of 40 guests of 8 MiB on one core, a load average above 100, and two busy loops on each host's core for 10 s:

| the workload's least limit for each peer | longest operation | longest sampled delivery |
| --- | --- | --- |
| 128, as built, in two runs | 2.7 and 14.5 s, on the same stream | 130 and 304 ms |
| 2,048, in one run | 146 ms | 112 ms |

That the run with 7.8 s had this cause is an inference. The limit was not raised, since a backend with 1,600 peers would need 200 MB for it.

## A stream's log

With jitter of 80 ms each way, a stream of 11 MB/s stays over 200 ms behind in each of 19 seeds, and in none with a log of 4 MiB. The log was not enlarged: it also bounds
what a receiver holds behind a gap, in earlier versions too, and each stream's memory. `BusyStreamFallsBehindUnderHeavyJitter` is expected to fail.

No protocol with that log avoids it. Operations apply in order, so each waits for the slowest packet before it, about 80 ms, and then for the fastest acknowledgment after it.
A sender must keep all that is unacknowledged. In 80 ms the stream issues 0.8 MB of payload and 4,400 records of at least 40 bytes, which is nearly the whole log before any acknowledgment has travelled.

## A fall in capacity, and a long pause

When a link fell from 25 to 8 MB/s for 1 s under a load of 11, the longest call took 335 ms behind a deep queue, and up to 516 behind a shallow one. The 3 MB that did not fit take 270 ms to send at the load's rate.

After a pause of 5 s, a backend issues its overdue calls for seconds. `AcceptedCallsMeetTheBoundAfterALongPause` shows that each call that the host accepts still ends within 200 ms.
