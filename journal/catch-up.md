# Clearing a backlog after a pause

## Problem

In `faults-at-peak`, a backend that was paused for 3 s owes about 230,000 operations and 47 MB of writes. Those that are scheduled after
it continues are not excused, and wait behind the rest. Three seeds of ten had 192, 198 and 205 ms, against P5's 200.

Of the host loop's time, the guest and its hypercalls took 43%, `sendmmsg` 25%, building and encrypting packets 12%, and receiving 13%.

## Options

Four backends are paused for 3 s, 300 ms apart, and the figure is how long each loop then ran without a sleep. The same work took from
123 to 228 ms on this machine, so a single run of the scenario had hidden every earlier gain and loss.

| change | ms, each backend |
| --- | --- |
| none | 198, 184, 161, 148; 200, 149, 196, 147 |
| Run the guest for 1 ms between flushes | 131, 228, 161, 208 |
| Never return heap to the kernel | 174, 190, 163, 123 |
| `sendmmsg` on a second thread while the loop is saturated | 173, 158, 122, 166; 152, 146, 175, 157 |
| **The second thread, and 2 ms between ordinary flushes** | 110, 112, 96, 117 |

The thread alone gained little because the batch policy saw cheaper flushes and made 60% more of them. Longer intervals alone had gained
nothing either (212, 236 and 244 ms in the three seeds), nor had link-time optimization, a 1 MiB window or a 40 ms retransmission timeout.

An hour later the machine was slower, and the longest healthy operation of the same run was 192 to 223 ms, against 245 to 302 before these
changes. Seed 2 of `faults-at-peak` then failed at 219 ms. A second set of changes, three alternating runs each:

| change | longest healthy operation, ms |
| --- | --- |
| none | 165, 214, 202 |
| Busy queues keep their memory, the thread's ring is halved, and the recorder caches its last target | 163, 185, 210 |
| And malloc keeps its heap, on huge pages | 198, 167, 211 |
| **The first, and 1 ms in place of 2** | 174, 176, 182 |

With that, seed 2 took 146 ms and seed 1 failed at 210. The guest and its hypercalls were now over half of the time.

## A better measurement

Three runs could not resolve a tenth, so several verdicts above were wrong. The noise is the machine's: a pointer chase through 4 MiB
takes from 35 to 190 ns a load, depending on its other tenants. From here on, two builds run at the same time, with 28 or 32 pauses each,
and the figure is the loop's mean time in ms, with a standard error of 2 to 6. Each row is its own comparison.

| change | before | after | kept |
| --- | --- | --- | --- |
| Deliver completions in batches; prefetch ports, mappings and claims; append records field by field | 152 of CPU | 131 | yes |
| Only the last of those, which a profile had blamed for 8% (medians of 12) | 156 | 157 | yes |
| Optimize the data path at link time | 126 of CPU | 116 | yes |
| Keep a send log's payloads apart from its records, and prefetch a link's logs before a flush | 139 | 126 | yes |
| Encrypt on the send thread | 137 | 126 | yes |
| A ring of 2 MiB for that thread, in place of 1 MiB. With the smaller one, encrypting there had been a loss | 114 | 103 | yes |
| Spin before waiting for a session's mutex, which the loop does 16 times | 98 | 97 | no |
| Also prefetch each call's stream and the end of its log | 100 | 101 | no |
| `-fno-tree-slp-vectorize` | 100 | 98 | no |
| Read at most 128 KiB between slices, so that the guest's events stay in the cache | 164 | 160 | no |
| 5 ms between flushes; and a higher threshold for bulk streams (medians of 12) | 124 | 142; 165 | no |
| And the heap on huge pages (medians of 12) | 165 | 193 | no |
| **All that was kept** | 173 | 126 | |

I had expected longer intervals to win, since each flush pays a few cache misses per stream. They lose because more bytes wait in the
logs, and each new page of heap is a fault.

A trace of the system calls shows two phases. The first 25 ms read 3,400 queued packets and serve every ring, with 2,000 page faults.
The rest sends at 600 MB/s. The profile is flat: drawing the arrivals takes a tenth, recording their latency another, and receiving an
eighth. The time is still proportional to the pause, at about 40 ms a second for such a backend, so **one that was paused for over 5 s
misses the bound**, and in the machine's slowest minutes 1 pause of 3 s in 32 did. Only running vCPUs on other threads than the streams
would change that by a factor, and it would end the simple barriers of [the threading model](../docs/transport.md#threads).

`faults-at-peak` then failed three seeds of ten, at 201 to 227 ms, while the outer host was withholding CPU time. To see whether that
was the cause, the same commit ran on a second machine, and failed two, at 220 and 227; that outer host was busy at times too. Three more changes
gained nothing:

| change | before | after |
| --- | --- | --- |
| Copy into the send thread's ring with non-temporal stores | 162 | 154 |
| Send to a host that has been silent for 200 ms only with each probe, so that it wakes to fewer packets | 162 | 148 |
| Both | 162 | 160 |
| Both, and 12 MiB of heap touched beforehand, which left 113 page faults of 2,100 (48 pauses each) | 115 | 115 |

## A paused guest host

I had taken every failure for the backend's, and two of the three were not. In seeds 5 and 6 the paused host holds guests. A timeline of such a
host's packets showed the work done after 90 ms, then silence, and a last burst at 120 ms or later. The causes were two:

- The peers had filled its socket buffer with 4,600 small packets, and sent their whole windows, 30 MB, as soon as they heard from it.
- It then answered three seconds of pings, over 45 ms. One late pong counts per timeout, but each raises that timeout two- or threefold,
  so three of them take it past 100 ms. A packet that the full buffer had dropped then waited that long.

Longest healthy operation in ms, for a source that is paused for 3 s in the middle of a drain. Each figure is one run.

| change | ms | kept |
| --- | --- | --- |
| None | 129, 128 | |
| No new operations toward a silent host, and a window for the link when it is heard again | 148, 166, 75, 207 | yes |
| **And pongs of the outage are ignored, jitter adds at most 40 ms to a timeout, and the window opens with a pong** | 84, 104, 83 | yes |

The window alone was worse, since a lost ping now held the whole link for that long timeout. Seeds 5 and 6 then took 59 and 66 ms.
A partition of 3 s gained too, in alternating runs: 70 and 64 ms became 60 and 49 for a source, and 89 and 89 became 76 and 87 for a backend.

A review found that waiting for that pong cost a link whose round trip had jumped to 150 ms a further round trip and more: 380 ms for one write.
So any packet now opens the window by 128 KiB, which gives 235 ms. Without an outage it is 151, since held operations wait once for the rise.

The window applies only after an outage. One that always applies must find each link's rate by itself, and would cap a healthy link over a
long round trip; that was rejected unmeasured. While it applies, a stream may have its whole log in flight. In the simulator, at a round
trip of 20 ms, that shortened 7 of 12 faults of 4 s by 13 to 37%, and left the others as they were. The [congestion window](congestion.md) has since replaced it, and
starts the same way after an outage.

## The backend again

Callgrind counted 1,700 instructions for each operation, which no sampling profile had shown, since none of them stood out.

| instructions for each operation | before | after |
| --- | --- | --- |
| Ending it, and delivering its completion: one call and one removal for each acknowledgment | 257 | 130 |
| Handling the completion and recording it: look-ups once for each acknowledgment | 320 | 240 |
| The hypercall: inlined, at `-O3` | 333 | 170 |
| Copying it to a packet, apart from its payload | 55 | 30 |

Three to five clusters ran at once, so the machine was busy. Each figure is the mean of 12 or 20 pauses in ms, with a standard error of 3 to 7
unless marked.

| change | before | after | kept |
| --- | --- | --- | --- |
| **Those four, and no new operations toward a silent host** | 141 | 116 | yes |
| **The send thread polls for 1.5 ms after a batch**, so that the loop need not wake it | 115 | 104 | yes |
| Two send threads; one is three quarters busy | 116 | 112 | no |
| And reading at most 128 KiB between slices | 112 | 118 | no |
| Prefetch the end of a log after each append | 104 | 102 | no |
| Two threads with rings of 768 KiB; and 0.4 ms between flushes (error 10) | 142 | 148; 145 | no |

The same work still takes from 53 to 105 ms, by the core that it lands on, and is still proportional to the pause. At about 500 ns for
1,100 instructions, what remains is mostly cache misses: 2 MiB of ring and as much of logs pass through a cache of 1 MiB each few
milliseconds. A thread for receiving could take another tenth, and was not built.

## Result

`faults-at-peak` passed all ten seeds, at 59 to 110 ms. On a Zen 3 whose outer host was busy, three runs alternated with 0.2.0:

| longest healthy operation, ms | 0.2.0 | after |
| --- | --- | --- |
| Seed 2, which pauses a backend | 158, 139, 140 | 123, 98, 117 |
| Seed 6, which pauses a host with guests | 93, 87, 102 | 70, 72, 78 |

0.2.0 passed these six runs too, so its failures need a slower minute of the machine, or an overflow of the buffer.

## Notes

The interval is 16 times a flush's cost, up to 1 ms, so a loop that is saturated by a guest's stores and sends little does not wait.
A loop that sleeps never starts the thread, because its wake-up would be added to every operation.

Making the guest serve new operations before old ones would have met the bound too, but only by changing the workload.
