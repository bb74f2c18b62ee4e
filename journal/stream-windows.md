# Long paths, and backends with many peers

## Problem

On a quiet machine, one stream of 300 MB/s over a round trip of 1 ms fell 3 s behind. A backend that sent 2 million notifications a second to 2,500 guests had a p99 of 95 ms, although one with 100 guests carries twice as many.

## One stream

I blamed the send log of 1 MiB, and was wrong. The case passed at an MTU of 65,536, and failed at 1,500 with a full window, no limit and 260 MB/s. The benchmark's injected delay sent each datagram with its own system call.
Delayed datagrams now join a batch, and the p99 fell from 2,852 ms to 1.8 and 4.4, in two runs on a busy machine. The next change was in that build too, but its limits start above this case's needs.

The log does bound a longer path. With `Feature::kLargeStreamWindows`, a window grows to 8 MiB, and a log to twice what its stream has in flight.

- Beyond 1 MiB the window follows the least round trip and the reorder window. The smoothed one includes the queue that the window builds.
- A log that followed its link's rate would give each of a thousand streams the whole product. One that follows its own bytes in flight needs no state, and does not grow toward a silent host.
- Results keep the bound of 1 MiB, since their receiver caches them and they migrate with it.

A stream of 11 MB/s under 80 ms of jitter, which was a known issue, now stays within 200 ms.

### After a move

A new link knew no rate, so a stream restarted at 256 KiB. That made it late, and the late streams' window restarted it again, at 32 KB: a trace fell from 272 to 2 MB/s.
That window now starts from the link's last rate, and a link takes a moved stream's log as its window for eight round trips.

| longest operation in ms; both VMs move in turn | 150 MB/s, 20 ms | 30 MB/s, 28 ms | 80 MB/s, 20 ms, 0.2% loss |
| --- | --- | --- | --- |
| Neither | 952 | 375 | 433 |
| The first alone | 904 | 346 | 408 |
| **Both** | 831 | 226 | 615, and 212 in an earlier build |
| Only the receiver moves: neither; **both** | 390; 109 | 253; 226 | 275; 81 |

The sender's move remains open. In the first case, its migration held the stream to 35 MB/s for 350 ms before the cut, probably by its limit on unexported log bytes.

A trace confirmed that: 14 rounds of 23 ms followed the limit, while the accepted size of FINAL doubled its way up to the same 1.2 MB. A long round that no longer shrinks limited logs now cuts.
In three seeds the longest operation fell from 504, 503 and 955 ms to 168, 168 and 477 at 160 MB/s and 20 ms, and from 182, 183 and 289 to 55, 56 and 120 at 240 MB/s and 10 ms.

## Many peers

At 800 operations a second for each stream and a batch of 0.5 ms, nearly each operation has a frame and an acknowledgment of its own. Each touches a stream, a route and a log, and 2,500 of those do not fit a core's cache.

A busy host that handles over 1,000 frames with operations in a sample of 2 ms now spaces that direction's batches, by up to 3 ms. The rule counts frames and not streams, since only those cost time, and the same count serves the receiver.
A stream's fields are also ordered by use, and a VM with over 256 streams prefetches the stream with the port. These were not measured apart.

| all five hosts on 4 cores of a busy machine; two runs each, under `perf` | before | after |
| --- | --- | --- |
| The backend loop's CPU time, s | 6.9, 6.5 | 4.6, 4.6 |
| p99, ms | 3,792, 3,456 | 340, 289 |

The second column also has the workload's cheaper notifications. Before those, and with the first form of these changes, the loop took 5.2 s. The target of 10 ms has not been seen, and no quiet machine was measured.
A backend with 100 guests that offers 6 million a second gains nothing from longer batches. Its loop took 0.29 µs for each, of which the workload and its checker had about 40%, and the target needs 0.16.

Relay's traffic on three hosts took 9.2, 9.3 and 10.4 µs an operation without link-time optimization, against 8.6, 9.2 and 9.3 in the release of 0.6.0. The p50 was 0.17 to 0.19 ms, against 0.17.

## Credits

Receiver credits were not built. They could replace only the reported input delay, which is two fields and one term of the late streams' window. That window must stay, since a receiver sees neither an uplink's queue nor the sender's.

They would bound the onset of a flood, so `busy_receiver_test.cc` measures that. Four hosts offer twice a receiver's capacity for one second, and then a quarter of it.

| | |
| --- | --- |
| Goodput during the overload | 95% of the capacity |
| A quiet VM's longest call, with the onset | 12.7 ms |
| The same while the backlog drains | 4.2 ms |
| Any call, 1.5 s after the overload, whose backlog needs about 1.4 s | 0.5 ms |

A flood that starts at line rate from many streams can still fill the socket before the first report.
