# One host under the retries of a thousand

## Problem

[The retry budget](retry-collapse.md) bounds what a host sends, and nothing bounded what a host receives. In the first `fleet-wide-2000` that reached its drain
(240 machines), one backend's machine fell behind after 90 s. Its bare ping rose from 7 ms to 30 s and stayed there, and its packet rate doubled from 18,000 to about 40,000 a second.
The tunnel's queue has no bound, and held 430 MiB when the coordinator lost the machine. Each of the backend's thousand peers had one slow link, so its
budget allowed a probe every 40 ms. The packets are too small to fill a congestion window, and a link whose pongs are late is in an outage, whose pongs were ignored.

`incast_test` reproduces it: 200 peers, and a core that serves 5,000 notifications a second if each has its own packets.

| | no pacer | pacer |
| --- | --- | --- |
| acknowledged a second, with 50,000 offered, in seconds 1 to 3 | 6,406 | 64,984, backlog included |
| packets a second toward the host | 61,722 | 4,284 |
| longest operation, 2 to 3 s after the load returned to 2,500 | 5,846 ms | 1 ms |
| the same after a pause of 10 s, at 2,500 throughout | 2,181 ms, and 11,322 packets a second | 1 ms |

So a pause alone was enough for a lasting overload. The pacer allows four packets for each queueing delay beyond 20 ms, and at least one in 160 ms.
The two later runs of `fleet-wide-2000` lost no machine, although one machine had half of its CPU time withheld and a bare ping of 1.5 s. They were on other machines.

| considered | why not |
| --- | --- |
| Back off by a link's silence | A healed partition would be noticed late. Late pongs tell a queue from a partition |
| An interval that lasts until the next pong | Built first. In 2 of 40,000 swarm seeds a stale one held a destination's ACCEPT past a shrunken timeout, on every attempt. It now expires, and within a bounded time: adding the pong's round trip kept it for 17 s after a pause, in one seed of a million |
| Pace a link whose congestion window is full too | Built first. A migration over such a link took so much longer that `SenderMigratesWhileItsLinkIsFull` failed; its trace had two lost state chunks |

## Handshakes

| change, each on top of the last | 200 peers connect to one host: share of its capacity |
| --- | --- |
| A flight repeats every 40 ms | 0.49 |
| Its interval doubles once the peer has answered | 0.71 |
| It starts at the previous flight's reply time | 0.83 |

The 64-host mesh of `overload_test` needed 2.05 s against a bound of 2 s, with 12,470 repeats for 2,016 handshakes. Each option alone:

| option | connecting, s | kept |
| --- | --- | --- |
| A window of 8, 24, 32 or 64 in place of 16 | 2.26, 2.04, 1.97, 2.05 | no |
| The estimate of the reply time rises faster; or it is read again before a repeat | 2.04; 2.04 | no |
| A repeat costs two probes of the budget; or four | 2.00; 1.79 | four |
| Four, with a window of 32 | 1.49 | no: not timed on real hosts |

After its partition that mesh needed 330 ms against a bound of 300. Retransmitting in the first packet, and not after the next scan, moved the last
acknowledgment from about 190 to 100 ms. The test still failed, because its API client tried each of 64 hosts before it returned to the owner. It now retries on the owner.

## Idle peers

In `idle-links`, each of 2,000 peers has one link, and so pinged it every second. Their common host used 23% of a core. A pong now carries its sender's link count, and the peers
share 16 checks a second. With 500 peers the host then used 0.6%, on another machine. The price is that an idle peer of a host with 2,000 links learns of its loss after up to 125 s.

## etcd

With five members on one machine with 8 cores, 2,160 hosts took 40 s to start and had not created their VMs two minutes later. Over half of the transactions had timed out.
A timeout made a host change members, restart three watches, read its VMs' records and repeat a request that was still queued.
A host now stays with a member whose applied index advances, and pauses its retries for up to 15 s. On 16 machines, with 6 cores for etcd, one run each, creating 80,000 VMs
was unfinished after 108 s before, and took 58 s after. The two changes were not measured apart. With a machine for each member it takes 13 to 19 s.

## Verification

The coordinator now merges each ledger as it arrives. It read 0.9 to 2.5 GiB of ledgers in 10 to 41 s. Its peak was 2.6 GiB in the run of 2,160 hosts without faults.

## A stream's standing backlog

In `fleet-wide-full` one stream of a backend had a backlog for 57 s. The hottest stream needs about 1.5 MB/s, and the run's operations took 37 ms at p50 and 195 at p99.
The workload charges a backlog's whole duration to each operation in it. I suspected the congestion window, and then the pacer.

In the simulator, one backend made 5,000 writes of up to 4 KiB and 50,000 notifications a second for 20 s, toward one guest or toward four, of which the hottest got half. "Slow" is a fifth of that rate.
Pauses of a host or of the network last 100 to 400 ms, about every 2 s. Jitter is in each direction. A wandering round trip moves to a new random value every 100 to 400 ms, whatever the link sends.
Figures are the longest operation in ms, as the range of three seeds of the pauses and the wandering. Each column is one change alone. `backlog_test.cc` has shorter forms of the first two rows.

| round trip in ms, and path | before | no pacer | no reduction for a queue | **scaled stream window** |
| --- | --- | --- | --- | --- |
| 30, one guest | 4,248 | 4,247 | 4,248 | 37 |
| 10, jitter of 10, 1% loss, pauses, one guest | 2,104 to 2,394 | 1,581 to 3,053 | 2,104 to 2,394 | 425 to 446 |
| 20, jitter of 20, 2% loss, pauses | 5,864 to 7,103 | 6,038 to 7,198 | 5,864 to 7,103 | 524 to 623 |
| 30, jitter of 30, 5% loss, one guest, slow | 2,027 | 1,925 | 2,027 | 434 |
| Wanders from 10 to 90, 1% loss, pauses | 945 to 1,598 | 2,621 to 4,309 | 2,555 to 3,676 | 499 to 932 |
| Wanders from 10 to 210, slow | 1,404 to 2,011 | 1,388 to 2,410 | 233 to 239 | 1,404 to 2,011 |
| Wanders from 10 to 410, one guest, slow | 2,290 to 7,385 | 4,591 to 6,716 | 4,263 to 5,695 | 3,054 to 6,719 |
| 20, jitter of 10, 1% loss, pauses, 15 MB/s with a queue of 200 KB | 10,427 to 10,719 | 9,668 to 10,727 | 10,427 to 10,719 | 5,672 to 8,318 |

The pacer is not a cause, and in the first four rows the congestion window had almost no events. The bound was the stream's own window: 256 KiB per round trip, or per repair of a loss, since held frames are not acknowledged.
A stream above that rate never catches up. A link with a congestion limit already gave its streams the whole log, so in the fifth row a wrong reduction helped.
The window now grows by `window_bytes` for each 5 ms of the round trip, and is the whole log from 20 ms on. A receiver of 0.4.0 already holds that much behind a gap.
Steps of 10 ms, or the whole log on every link, gave the same figures within the seeds' spread. The scaled window leaves the bursts on a short link as they were.
It can cost where a burst overflows a queue: one guest over 20 ms, with pauses and 25 MB/s into 300 KB, went from 585 to 848 ms, to 525 to 1,138. The log of 1 MiB per round trip remains a bound.

Two more causes have [their own entry](backlog.md).

- **A round trip that rises for other reasons counts as the link's own queue.** Each further 20 ms lowers the limit, to 32 KiB within 400 ms, and regaining 1 MB takes eight or more long rounds.
  With the scaled window, a floor of 256 KiB for these reductions gave 426 to 743 ms in the sixth row and 1,583 to 1,875 in the seventh; without any such reduction the seventh took 411 at most.
  The floor was not kept: a host with 80 links could then queue 20 MiB, and that cost was not measured.
- **A backlog behind a shallow queue, with jitter, drains slowly.** In the last row up to 39% of the bytes were taken for random loss, so the limit stayed above what the path holds. I suspect the unpaced bursts.
  At 25 MB/s it still takes 4,460 to 7,243 ms, and 528 to 555 with a queue of 3 MB.

The operation of 593 ms in `rack-real-size`, at 4% of its traffic, did not recur. The longest now takes 127 ms, and the report is the same with either window. That run aborted 36 attempts, where the earlier one aborted 3; I did not trace them. With an eighth of the memory, none aborts.

## Open

- No real run has been repeated with the fixes of the [standing backlog](#a-streams-standing-backlog).
- A few sources on slow machines take the last 80 s of a 135 s drain.
- A host's overhead reached 510 MiB in `fleet-wide-2000`. I did not find out which host, or why. Sessions to every host explain at most 160 MiB, and a round trip of 120 ms added only 28 MiB to a host with four busy backends.
- 800 hosts on 32 slower cores did not connect. Before the handshakes' backoff each machine sent 100,000 packets a second, and the coordinator lost three. After it they sent 38,000, and every guest
  connected within 70 s, but all 400 backends then made no progress for 15 s. My guess is that their route hints had expired after 60 s, and that etcd, on the same full cores, answered no look-up.
  100 hosts with 10% loss and a round trip of 300 ms did not reproduce it. [Look-ups did collapse](retry-collapse.md#look-ups), but that run was not repeated.
- On four machines with 8 cores, `fleet-wide-400` offers each tunnel 150,000 packets a second. The coordinator lost machines, and the run gave no report.

## Backoff against loss

A silent peer may be busy or behind a lossy path, and a started handshake cannot tell which. The cap on its retry interval trades one for the other.

| cap | one host's goodput when all peers connect | five sessions at 40% loss each way |
| --- | --- | --- |
| 1,500 ms | over 80% | 15 s; one did not open in 10 s |
| 600 ms, chosen | over 80% | 9.2 s |
| 400 ms | 78% | 6.8 s |
| 120 ms | 59% | 2.8 s |
