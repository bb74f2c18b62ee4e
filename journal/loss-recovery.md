# Recovering from lost packets

## Problem

On [real machines](real-machines.md), a backend's busiest stream stayed backlogged for up to 46 s with no fault. Streams used
go-back-N: a receiver dropped whatever followed a gap, and the sender repeated its whole window, on a timeout too.

The guess was spurious timeouts under jitter. What reproduced it was a shallow queue. In a network namespace with
`tc qdisc add dev lo root tbf rate 250mbit burst 70k limit 100k`, one backend writes to four guests over a round trip of 10 ms. Once a
stream is a window behind, each repetition is a burst that overflows the queue again, and crowds out the other streams. A larger
window makes larger bursts, which is why 1 MiB had not helped.

## Options

Longest operation in ms, two alternating runs each. The first two rows use that queue; the third has no queue and 5% random loss.

| traffic | go-back-N | hold frames, repair the first gap | **hold frames, report every gap** |
| --- | --- | --- | --- |
| 16 MB/s, steady | 7,227 and 7,805 | 15 and 13 | 12 and 12 |
| 10 MB/s, and twice the link's rate for 30 ms in 500 | 4,011 and 3,912 | not run | 290 and 319 |
| 10 to 16 MB/s with random loss, four runs | 91 to 146 | 614 and 801 | 96 to 132 |

Repairing only the first gap needs no new message, but mends one gap per round trip, and 5% loss makes more than that. Go-back-N is
as good as the gap report while the link has capacity to waste.

A gap report is a control message and only a hint, so a host that does not know it recovers by its timeout. A timeout repeats the oldest
4 KiB and the newest operation. If the timeout was spurious, that is all that it costs. At first an empty frame stood in for the newest
operation. A review found that a 0.1.0 receiver ignores such a frame, and so got a lost window at 4 KiB per timeout.

## Later

A congestion window was first left out, for fear that each random loss would halve a stream's rate. [Congestion](congestion.md) describes the one
that was then built, and the wait before a gap is reported.
