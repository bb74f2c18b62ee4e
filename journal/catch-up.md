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
would change that by a factor, and it would end the simple barriers of [the threading model](../docs/threading.md).

`faults-at-peak` then failed three seeds of ten, at 201 to 227 ms, while the outer host was withholding CPU time. To see whether that
was the cause, the same commit ran on a second machine, and failed two, at 220 and 227; that outer host was busy at times too. Three more changes
gained nothing, so **the problem is still not solved**:

| change | before | after |
| --- | --- | --- |
| Copy into the send thread's ring with non-temporal stores | 162 | 154 |
| Send to a host that has been silent for 200 ms only with each probe, so that it wakes to fewer packets | 162 | 148 |
| Both | 162 | 160 |
| Both, and 12 MiB of heap touched beforehand, which left 113 page faults of 2,100 (48 pauses each) | 115 | 115 |

## Notes

The interval is 16 times a flush's cost, up to 1 ms, so a loop that is saturated by a guest's stores and sends little does not wait.
A loop that sleeps never starts the thread, because its wake-up would be added to every operation.

Making the guest serve new operations before old ones would have met the bound too, but only by changing the workload.
