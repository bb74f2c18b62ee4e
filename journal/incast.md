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

## Open

- In `fleet-wide-full` one stream of a backend had a backlog for 57 s, on a machine whose bare ping was 30 ms. The hottest stream needs about 1.5 MB/s, so I suspect the congestion window's
  reaction to a queue that is not its own. It was not traced. The workload charges a backlog's whole duration to each operation in it.
- A few sources on slow machines take the last 80 s of a 135 s drain.
- A host's overhead reached 510 MiB in `fleet-wide-2000`. I did not find out which host, or why.
- 800 hosts on 32 cores did not connect. Before the handshakes' backoff each machine sent 100,000 packets a second, and the coordinator lost three. After it they sent 38,000, and every guest
  connected within 70 s, but all 400 backends then made no progress for 15 s. My guess is that their route hints had expired after 60 s, and that etcd, on the same full cores, answered no look-up.
  100 hosts with 10% loss and a round trip of 300 ms did not reproduce it.
- On four machines with 8 cores, `fleet-wide-400` offers each tunnel 150,000 packets a second. The coordinator lost machines, and the run gave no report.

## Backoff against loss

A silent peer may be busy or behind a lossy path, and a started handshake cannot tell which. The cap on its retry interval trades one for the other.

| cap | one host's goodput when all peers connect | five sessions at 40% loss each way |
| --- | --- | --- |
| 1,500 ms | over 80% | 15 s; one did not open in 10 s |
| 600 ms, chosen | over 80% | 9.2 s |
| 400 ms | 78% | 6.8 s |
| 120 ms | 59% | 2.8 s |
