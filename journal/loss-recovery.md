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

## Pongs as evidence

A lost retransmission and a lost last frame each waited for a timeout. A pong shows that all before its ping has arrived or is lost, so a gap that is reported after one is repeated again, and a stream that one has overtaken repeats at the next scan.

| simulated round trip and loss; p99 / longest in ms, two seeds | before | after |
| --- | --- | --- |
| 0.3 ms, 0.1% | 0.7 / 15, 0.7 / 16 | 0.7 / 9.3, 0.7 / 6.5 |
| 0.3 ms, 2% | 2.3 / 41, 5.6 / 60 | 1.6 / 31, 1.7 / 31 |
| 0.3 ms, 10% | 38 / 197, 57 / 169 | 3.5 / 71, 4.0 / 111 |

The two rules were not measured apart. Three early repeats in place of one gained nothing. On a path of 30 ms, early repeats toward a throttled receiver raised a quiet peer's wait from 191 to 256 ms, so only short paths make them.
