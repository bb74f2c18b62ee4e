# Pacing pages

## The problem

Version 0.4.0 sent pages in a window that backed off at 2 ms of queue, channels backed off at 20 ms, and VM state never did. On `tools/fabric.py`
with no limit set, the stall was 4.6 / 15.8 ms (p50 / p99), and 11.0 / 17.5 through a 10 Gbit/s uplink. A bare paced copy at the same throughput leaves
the round trip almost unchanged, so the queue was ours.

## The design

`EgressScheduler` keeps a rate for each destination and one for the host. Probes on the channels' path, corrected by kernel receive timestamps and the
peer's reply delay, feed a `RateController` for each. The kernel spaces a batch's segments (`SO_MAX_PACING_RATE`), and `FramePacer` keeps the batches of several
connections from overlapping. A window remains only as a backstop.

Times below are in ms, as p50 / p99. **Each is a single run**, so small differences mean nothing. "Short" is `fabric-rack` with 16 guests a host.

| design, full `fabric-rack` through the uplink | stall | blackout p99 | peer p50 over the warm-up's | drain, s |
| --- | --- | --- | --- | --- |
| 0.4.0's window | 11.0 / 17.5 | | | 19.0 |
| this controller driving a window of unpaced batches (`page_control = "delay-window"`) | 3.2 / 5.5 | 4.6 | 7.4 | 19.0 |
| paced, short scenario | 1.4 / 3.2 | 2.1 | 1.9 | 8.6, which scales to 21.4 |
| no queue at all: short, capped at half the uplink | 0.9 / 2.5 | 1.2 | 1.9 | |

Pacing costs a tenth of the throughput and is the default. The last row shows that the median's rise was not the network's: it stays with empty queues.

## What each change gained

| change | case | before | after |
| --- | --- | --- | --- |
| Grow on delivered bytes, not issued ones; accept a foreign queue only after 200 ms at 1/16 of the rate | no flags | 4.1 / 17.5; the rate overshot 30 times | 1.6 / 3.8 |
| Bound the noise by the least recent jitter; burst only rounds of 1 ms | simulated 512 KiB buffer; simulated 1 Gbit/s | p99 125; 3.5 / 7.0 | p99 43; 1.8 / 3.4 |
| Probe every 0.5 ms, not 2.6; batches of 2 ms, not 4; a lost probe is a queue | simulated 512 KiB buffer | p99 43 | p99 17 |
| the last two rows together | short, 512 KiB buffer | 5.1 / 56; 2,824 drops | 2.0 / 7.2; 450 drops |
| Probes every 0.25 ms, batches of 1 ms (rejected) | the same | 2.0 / 7.2 | 1.8 / 6.6, for 8% more CPU |
| Target 75 µs and more headroom, from 150 (the default is between) | the same | 2.0 / 7.2 in 8.6 s | 1.2 / 2.9 in 9.1 s |
| Up to 12 probes in the minimum on a jittery path | fluid model, 3 ms of jitter | 24% of the link | over 70% |
| Probe less at a low rate or on a late loop | `rack-drain` | 27 s, 42 aborts | 17 s, 11 aborts |
| Answer every probe; recover faster beyond the safe rate (channel batching changed too) | `rack-drain` | 17 s, 11 aborts | 15 s, none |
| Cut to the delivered rate when overloaded; a new path waits while another sees a long queue | simulated 8 MiB/s link, two destinations | an attempt aborted | both complete |

## Wrong guesses

- **A late host loop as congestion.** Under a hypervisor's steal it drove the rate to 1 MB/s. Lateness now only widens the window and spaces probes and batches.
  Cores that are short therefore do not slow the page threads, and `rack-drain`'s stall is worse than in 0.4.0.
- **A full window as congestion.** It starved in the same way. A weaker form, in which a full window cancelled the allowance for noise, helped a shallow queue (simulated stall p50
  12.7 to 2.3) until the least jitter and lost probes replaced it. On 94 machines it took 114 s against 75, for the same stall p99 (243 against 248), so it is gone.
  With a quarter of the base round trip as noise, and not half, a run had not ended after 170 s.
- **Twice the jitter as noise.** The sender's own bursts raised the jitter, which excused the queue that they caused: 460 µs of noise on a queue that holds 420.
- **An allowance for long pauses** on jittery paths: 69 s against 75 on 94 machines, with a stall p99 of 307 against 248.
- **One reply for the latest probe.** Two probes in one batch looked like a loss, and ended slow start at a third of loopback's rate.

## An empty link for each handoff

With pacing, the blackout's p99 was still 3.3 ms on a floor of 0.9. I blamed the queue. A trace of each handoff message showed probes of 0.03 / 0.57 ms, and a source loop that stood for 1 to 10 ms.
Two thirds of the samples in those waits were inside `sendmmsg`: whoever sends runs the queueing discipline's backlog, and so the loop was forwarding the next guest's pages.

An attempt that is about to cut now holds back its host's paced pages, waits for those in flight, and lets them go when it ends. Holds take at most a twelfth of the time.

| | blackout p99 without | with | drain without, s | with |
| --- | --- | --- | --- | --- |
| `fabric-rack` on a Xeon, two alternating runs | 4.1, 3.3 | 2.4, 1.9 | 6.2, 6.2 | 6.1, 6.1 |
| simulated host links | 1.48 | 0.26 | 2.41 | 2.46 |
| simulated uplink | 1.72 | 0.95 | 9.32 | 9.38 |
| the same with 512 KiB queues | 4.15 | 1.30 | 9.25 | 9.17 |

## A slow source

A real source with 140 Mbit/s and 60 ms of jitter had operations of 2.2 s. `SlowSourceTest` reproduced it, and to my surprise needed no jitter. The first rate was seven times the link's.
A lone path learned the limit while the host's rate stayed high, so the next path started on a full link, and took that queue for its base.

| simulated 140 Mbit/s with a 50 ms queue: longest operation | no jitter | 60 ms |
| --- | --- | --- |
| before | 619 | 1,553 |
| all four changes below, with a first rate of 16 MB/s | 24 | 227 |
| without the lower first rate | 453 | 249 |
| without the bound on noise: half the jitter plus 5 ms | 24 | 603 |
| without the 50 ms limit on taking a queue for noise | 48 | 376 |
| without a lone path's queue ending the host's slow start | 24 | 265 |
| a first rate of 33 MB/s, which is the default | 26 | 203 |

I dropped the fourth change as useless, and put it back when another timing gave 275 ms without jitter, for the cause above. The jittery case varies from 200 to 360 with unrelated changes.

On the real link the delay is nearly a constant 62 ms, and half of that base also counted as noise. Bounding it at 5 ms took the longest operation from 732, 698 and 513 ms to 590, 337 and 424.
With the copy capped at 2 MiB/s it is 404, since a cut needs four or more such delays.

**Rejected:** doubling once half of the rate is delivered. Slow start on loopback fell from 40 ms to 18, but its overshoot raised the longest simulated operation at 10 Gbit/s from 2.6 to 20 ms.
Treating a lost probe as overload changed nothing.

## Deadlines beside other senders

Beside four loss-based flows, 6 GiB took 15.9 and 16.5 s. A deadline of 14 s needs 3.7 Gbit/s of a fair 5.

| rule | result with that deadline |
| --- | --- |
| Keep the required rate once a queue is proved foreign | Missed twice. The queue fluctuates, so episodes ended before the proof, and one source sank to 1 MB/s |
| And call it foreign at a quarter of a required rate that was once safe | 14.0, missed, 14.0: the required rate fell as the drain got ahead |
| **And never lower the required rate** | 13.1, 13.1, 10.9 s |

## Hosts that pause

On 94 machines the median source sent at 0.57 of a bare copy, and one that lost half of its CPU time at a tenth ([time-tables.md](time-tables.md)). I blamed decreases on noise, and had built a fluid model
of that. **It was a wrong guess.** A trace of every decision on 15 machines showed a decrease in 1% of the rounds, and a queue of 0.1 to 0.6 ms under a target of 2 to 8. The rate was not lowered. It never grew:

1. A pause of any thread fills the window, which happened in 70 to 95% of the rounds, and a round with a full window allowed no increase.
2. A loop that was 10 ms late counted as idle. That discarded the probes, of which a jittery path needs twelve in a row, so rounds took up to 3.4 s. It also decayed the rate.

Each cell is one run of up to 36 s, in MiB/s: the source that loses 45% of each core to a real-time process, and then the mean of the five others. The columns are different machines, whose noise changes within minutes.

| rule | first machines | second | third |
| --- | --- | --- | --- |
| A bare copy | 187; 262 | | |
| Before | 41; 201 and 30; 174 | 14; 237 | 14; 230 |
| Ignore a queue for 20 times the noise | 24; 177 | | |
| Never lower the rate on a noisy path | 43; 240 | | |
| A: a full window allows growth up to twice the delivered rate | 151; 203 | 26; 193, with E | |
| A only on an empty path, with E | | 22; 205 and 29; 254 | |
| The same, and B: a round ends after three probes without a queue | 187; 218, on any path | 70; 229 and 32; 184 | |
| A, E and C: the window covers twice the longest recent pause | | 115; 203 | 14; 164, with C only on an empty path |
| **A, E and D: a late loop is not idle** | | | 70; 193 |
| A, C, D and E | | | 70; 150 and 48; 190 |
| C, D and E | | | 31; 176 |

E let one lost probe lower the rate on a noisy path. It raised the share of rounds with a decrease from 1% to 4%, which may be why the healthy sources did not gain, so it was dropped. A and D stay.
In the simulator, a source that runs for 30 of each 60 ms moves a guest in 3.2 s with D and 20.9 without.

The cost shows on the simulated slow link with 20 ms of jitter, as the median and the worst of the operations' p99, in ms, over 16 or 32 runs:

| before | A | B | C | A, B and C | A on an empty path, C on an empty path, and D |
| --- | --- | --- | --- | --- | --- |
| 35, 48 | 37, 42 | 42, 53 | 42, 89 | 56, 182 | 35, 48 |

B and C were dropped for that, and since D removes their cause. With A, the host's rate grew to twice the link beside a lone path, whose queue it is not shown, and the next path overflowed it.
So a masked queue is no empty path.

## A fuller link

A lone sender used 0.81 of a quiet link of 2.5 Gbit/s, on which TCP can carry 0.956. Each decrease took 14%, and often came twice, since batches that are already queued keep their old pace. After slow start's
overshoot, four decreases in a row each lowered the safe rate too, and the way back took 300 ms.

Shares of the raw link over a whole drain, in three runs on a quiet machine with kernel queues. Each row adds to the one above.

| | one guest of 1 GiB at 2.5 Gbit/s | at 10 Gbit/s | four sources through 10 Gbit/s | operations' p99 at 10 Gbit/s, ms |
| --- | --- | --- | --- | --- |
| Before | 0.81, 0.80, 0.81 | 0.66, 0.66, 0.69 | 0.81, 0.75, 0.81 | 1.3, 0.9, 1.2 |
| A, B, C, E, and the safe rate follows what the busy path delivered | 0.85, 0.86, 0.86 | 0.67, 0.72, 0.71 | 0.79, 0.79, 0.82 | 1.5, 2.5, 2.0 |
| A decrease of 5% | 0.89, 0.88, 0.88 | 0.73, 0.66, 0.76 | not run | 2.4, 2.9, 2.8 |

The safe rate follows delivery only on a quiet path: with 60 ms of jitter it raised the worst p99 of 40 runs from 89 to 254 ms.

With 40 senders in the fluid model, a decrease of 5% never empties the queue, whose mean rises from 0.56 to 0.81 ms. So a decrease is 4% plus what drains the noise within 2 ms, up to the old 14%.

## Size

The page path had three controllers (window, queue estimator and the sender's bandwidth limiter), and now has one, used for the host and for each destination. Channels keep their own window.
The aim of fewer constants is **missed**. Lines with `constexpr`:

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| pages, with the receiver's limiter | 20 | 39 |
| batching and contention | 26 | 17 |
| channels, which gained backoff, budgets and pacing | 29 | 59 |

## Open

- A simulated buffer of 128 KiB, which is 0.1 ms, overflows before the delay shows: the stall p99 is about 40 ms.
- With no deadline, a source beside a fluctuating foreign queue can stay near its least rate for seconds.
- A short core lengthens batches and probes' intervals, but does not lower the rate.
- Pages cannot use an interface of their own.

## Decreases that compound

A trace of a compressing sender on 2.5 Gbit/s showed 15 queues a second, of 0.2 to 0.7 ms. Most outlasted the first decrease by a round or two, since queued batches keep their pace, and each round lowered the rate again: from 300 to as little as 170 MB/s.
Within the first three rounds of a queue, a decrease now starts from the rate before that queue, so it replaces the previous one.

Three alternating runs on kernel queues; each cell is seconds, and then the median use of the link. The runs of the last row had the most stolen time on the rack.

| rounds that do not compound | one guest of real memory, 2.5 Gbit/s | 10 Gbit/s | a rack of it through 5 Gbit/s | through 10 | `fabric-rack`; its stall's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1, as before | 3.12, 3.07, 3.23; 0.83 | 1.66, 1.60, 1.69; 0.76 | 7.40, 7.18, 7.46; 0.81 | 4.71, 4.85, 4.77; 0.77 | 5.72, 5.65, 5.64; 5.9, 4.8, 6.6 |
| 2 | 3.07, 3.18, 3.26; 0.84 | 1.59, 1.64, 1.71; 0.76 | 7.37, 7.08, 7.20; 0.83 | 4.92, 4.67, 4.72; 0.79 | 5.74, 5.96, 5.63; 6.4, 6.2, 7.8 |
| **3** | 3.13, 3.20, 3.31; 0.84 | 1.66, 1.59, 1.77; 0.76 | 7.16, 7.53, 7.49; 0.82 | 4.55, 4.94, 4.80; 0.79 | 5.56, 5.52, 5.56; 8.8, 4.7, 4.7 |

I expected 6 points of the link, and **that was a wrong guess**: real memory gains no time beyond the noise. The rule stays for the 2% on `fabric-rack`, and for a busy machine, where two runs on one link took 3.24 and 2.95 s against 3.30 and 3.28.
Returning to the safe rate twice as fast as well raised the queue of 40 senders in the fluid model to 0.79 ms, beyond its test's 0.6, and was dropped.

## A base round trip inside a queue

Six sources of 200 Mbit/s behind an uplink of 400 sometimes hold a send for 200 to 350 ms (`SlowRackTest`). A trace of each batch in one such seed shows why. The first rate is 260 Mbit/s, so five sources fill the uplink's
queue to 30 ms at once. The sixth starts 50 ms later, measures a base round trip of 27 ms where the path has 0.1, and sees no queue. It keeps that queue standing while the others fall to 1 MB/s, doubles its rate to twice its own link,
and has 4 MB in flight before a probe returns. I concluded that a path's base needs evidence from before the queue. **That was a wrong guess.**

Other shapes were far worse, and had no late source: 16 sources held sends for 0.7 s in every seed, and so did six on a true round trip of 25 ms for 0.4 s. Traces showed three causes.

1. **The first window was a guess.** It was eight batches at least, and twice the first rate times the round trip. Sixteen of them exceed the buffer before any probe has returned.
2. **The signal lagged on a long path.** It is the least of twelve probes, which were a quarter of the round trip apart.
3. **Sources took each other's queue for foreign traffic.** With 30 ms of queue, the others need more than 200 ms to yield. Each source that reached its least rate then tolerated 1.5 times that queue, refilled it, and the next tolerated more: 26, 44 and 67 ms.

| rule | |
| --- | --- |
| W | A path's window is at most 64 KiB plus a quarter of the bytes that it has delivered |
| Q | Bytes that are delivered while a queue shows do not count for W |
| P | A long round trip spaces probes by 2 ms at most |
| F | A queue is foreign after 200 ms plus 16 times its delay |

The longest send of a drain in ms, as the median and the worst of 12 seeds, with the seeds over 200 ms. Buffers are 4 MiB.

| rules | 16 sources of 200 Mbit/s behind 400 | 10 of 100 behind 200 | 6 of 200 behind 400, 25 ms away |
| --- | --- | --- | --- |
| None | 656, 839; 12 | 985, 1,131; 12 | 405, 432; 12 |
| F | 656, 839; 12 | 985, 1,131; 12 | 405, 432; 12 |
| P | 656, 781; 12 | 951, 1,052; 12 | 285, 313; 12 |
| W | 87, 94; 0 | 101, 705; 4 | 151, 193; 0 |
| W, Q | 99, 246; 1 | 263, 342; 8 | 125, 186; 0 |
| W, Q, P | 110, 220; 1 | 217, 385; 8 | 133, 163; 0 |
| W, Q, F | 47, 107; 0 | 68, 275; 1 | 125, 186; 0 |
| W, P, F | 86, 94; 0 | 92, 140; 0 | 142, 163; 0 |
| **W, Q, P, F** | 46, 57; 0 | 57, 93; 0 | 133, 163; 0 |
| The drain in s, with none and with all | 3.16, 3.23 | 4.13, 4.04 | 4.44, 3.87 |

A switchover at 25 ms takes about 110 ms by itself. With 32 sources of 1 Gbit/s behind as much, the longest send fell from 491 to 48 ms (medians of 4 and 6 seeds).

| not kept | why not |
| --- | --- |
| A new path waits while its base exceeds that of the host's nearest link by 2 ms, or while that link's pings are late ([patch](page-pacing-older-links.patch) on 62583d35, with each rule behind an environment variable; build it with `-fno-access-control`) | With F it gained nothing: 53 and 64 ms in the first two columns, and 123 with 32 sources. The first form also delays every distant destination |
| The window doubles in each round trip, as TCP's does | 527 ms in the first column, without Q, P and F |
| It grows faster while the round trip is below 5 ms | Probes lag behind the queue: 97 ms with up to a doubling, and 301 with a tripling |
| In slow start, the window covers the base round trip once, not twice | No change beside W and P |

The cost is paid once for each path. On loopback, the first 256 MiB took 61 to 78 ms in place of 53 to 102 (medians 75 and 63, six alternating runs).
With `--noise 500us` and `1ms`, six sources of 1 Gbit/s took 4.51 and 6.71 s in place of 4.32 and 6.20 (means of 32 seeds). With 60 ms of jitter a drain took 8.1 s in place of 7.7, and its longest send 252 ms in place of 312 (24 seeds).

**Open:** with the pause below, and 30 further seeds of each, only the second column exceeded 200 ms, once. With 16 sources behind its 200 Mbit/s, 6 of 10 seeds did, by up to 104 ms.
In the first case's trace, a source with a base of 17 ms kept 5 MB/s for a second while the others stayed at 1 MiB/s, so that they took its queue for foreign after all. There the first guess does apply. The older links were not tried on 16 such sources.

## A pause at a sudden queue

When a rack returned from a partition, [untouched streams](backlog-guarantee.md#after-the-pages-learned-to-pause) missed their p99.9 in about half of the seeds. In the seed that was traced, all but 5 of the 9,874 slow operations ended within one interval of 20 ms.
The returning traffic met pages on the drained rack's uplink, and the queue was full 17 ms later. By then the sources had lowered their rates by 30%, since the first three decreases do not compound and each takes a round.

Pages now also stop for twice the queue's excess over the target plus 0.4 ms. The rate's rules are unchanged. Bursts of three times the channels' load meet a drain at 10 Gbit/s in the first column. The others are drains with no burst.
Each cell is the median over four seeds of the longest send, in ms. The variants were measured on a prototype that charged the pause to the token bucket.

| pause | bursts; their p99 | 12 sources of 1 Gbit/s behind as much | 16 of 200 Mbit/s behind 400 |
| --- | --- | --- | --- |
| None | 29; 14.6 | 12 | 47 |
| Twice the excess, with each decrease | 20; 5.4 | 19 | 75 |
| The excess, with each probe | 9; 3.4 | 51 | 110 |
| Twice the excess, with each probe | 4; 3.1 | 68 | 116 |
| The same, only in a queue's first 20 ms and with under 1 ms of noise | 4; 3.1 | 12 | 45 |
| **As built, where a pause also ends by then** (six seeds) | 8; 3.2 | 12 | 46 |

An unbounded pause probably hands the link to the sources whose base round trip includes the queue. The bound on noise keeps hosts that are often descheduled from pausing.
At 1 Gbit/s no variant helped by much: bursts still wait 25 ms, and about 160 behind 400 KiB.

The drain of the partition's fleet with no fault and fewer notifications took 12.4 s, against 12.3 before this section and the last (means of six seeds). On kernel queues, four sources moved 3 GiB in alternating runs:

| s | before both sections | after |
| --- | --- | --- |
| Through an uplink of 10 Gbit/s | 3.23, 3.04, 3.02 | 3.07, 2.97, 3.06 |
| On links of 2.5 Gbit/s | 2.99, 3.03 | 3.03, 3.01 |

## The queue of a fuller link

At full size, `fabric-rack`'s stall p50 is 1.7 ms against 1.35 in 0.6.0, and its drain 5.7 s against 6.0. The stall is the longest operation up to 100 ms after the resume, so it also samples the queue of the next guest's copy.
These smaller versions ran on 12 cores of a busy Xeon VM, with the release builds of 62583d35 and 0.6.0 alternating. Times are in ms.

| version of the scenario | stall p50 | in 0.6.0 | blackout p50 | in 0.6.0 |
| --- | --- | --- | --- | --- |
| The simulator, all ten hosts, 16 guests a host | 0.99 | 1.04 | 0.26 | 0.26 |
| All ten hosts, a core each, 1.5 Gbit/s | 1.20, 1.04, 1.09 | 1.03, 1.12, 1.16 | 0.52, 0.43, 0.50 | 0.46, 0.48, 0.52 |
| **One source and one destination with three cores each, two backends, 10 Gbit/s** | 0.65, 0.76, 0.75, 0.76 | 0.66, 0.69, 0.63, 0.66 | 0.34, 0.38, 0.42, 0.43 | 0.39, 0.44, 0.36, 0.43 |
| The same with `fabric-heavy-traffic`'s load | 1.03, 1.27, 1.18 | 1.06, 1.17, 1.22 | 0.30, 0.49, 0.48 | 0.46, 0.47, 0.51 |
| `quarter-rack` with four sources, on loopback | 0.91, 0.90, 0.92 | 0.94, 0.94, 0.91 | 0.42, 0.44, 0.44 | 0.44, 0.44, 0.44 |

Only the third row differs, by 0.1 ms, and not in its blackout. Both versions had as many attempts in flight. So the handoff, FINAL's size and the batch interval do not explain it.
In that row, `tc -s qdisc` sampled the source's queue about 500 times a run, which the machine's noise disturbs much less than a stall. The last three rows, and two runs of the second, have the `dev` preset.

| rule | runs | use of the link | samples with a queue | p90 of the queue, KiB |
| --- | --- | --- | --- | --- |
| 0.6.0 | 4 | 0.74 to 0.89 | 11 to 14% | 66 |
| 0.7.0 | 6 | 0.88 to 0.91 | 22 to 25% | 199 to 267 |
| With 0.6.0's decrease of 14% | 2 | 0.82, 0.83 | 12, 11% | 66 |
| With decreases that compound | 2 | 0.90, 0.84 | 19, 13% | 133 |
| With both, and a safe rate that does not follow delivery | 2 | 0.81, 0.78 | 9, 10% | 0 |

The [decrease of 4%](#a-fuller-link) is the cause of the queue: with 14%, both the queue and the use of the link are 0.6.0's. The 135 KiB more are 0.11 ms at 10 Gbit/s, which matches the stall's rise.
It stays, since the drain took 3.8 s with it and 4.2 s without. Two runs did not resolve that switch's effect on the stall itself (0.66 and 0.63 against 0.59 and 0.68).

This accounts for a third of the full-size difference. There, sources also share the destinations' queues, which may be the rest. That was not measured, and the longer blackout p99 was not reproduced.

In one simulated run each, before and after, `three-racks` took 24.8 and 25.0 s, with a longest send of 213 and 139 ms. A rack behind a saturated uplink took 140.2 s in both, and one with two slow destinations 8.8 and 8.7 s.
