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

With that, seed 2 took 146 ms and seed 1 failed at 210, so **the problem is not solved**. The guest and its hypercalls are now over half of
the time. What is left is to run them on another thread than the streams, which would end the simple barriers of
[the threading model](../docs/threading.md), or to encrypt on the send thread, for about a tenth.

The interval is 16 times a flush's cost, up to 1 ms, so a loop that is saturated by a guest's stores and sends little does not wait.
A loop that sleeps never starts the thread, because its wake-up would be added to every operation.

Making the guest serve new operations before old ones would have met the bound too, but only by changing the workload.
