# The collapse of a fleet without locality

## Problem

With siblings anywhere in the fleet, 400 hosts on 32 cores never connected their channels. I traced `fleet-wide-400` cut to 200 hosts and confined to
8 cores of a shared machine, with packet counters by datagram type and a profile of the first seconds. One run each:

| | 0.4.0 | with every remedy below |
| --- | --- | --- |
| connecting | unfinished when stopped after 16 s | 13.4 s |
| handshake request datagrams | 849,332 | 58,962, and they are now fragmented |
| handshake replies | 636,993 | 58,962 |
| resets for handshakes that the server had forgotten | 10,677 | 0 |
| CPU time of the host loops | 50%, with 31% for the timeout scan and route repair | 34% |
| CPU time of the handshake threads | 42% | 56% |

I expected only the handshake's repeats, every 15 ms. They were there, but the largest cost sent no packet: each loop visited all its waiting
streams every 5 ms, at a higher priority than the handshake thread that they waited for. All handshakes then advanced together, so slowly that they
timed out and lost the cryptography that they had done.

## Remedies

| remedy | removes |
| --- | --- |
| A stream toward a silent host leaves the scan; one timer per link probes and repairs | The scan's share above |
| A window of 16 handshakes. The cookie exchange precedes it, so a dead host holds no slot | The forgotten handshakes |
| Intervals double up to a fair share of 500 retries a second | The repeated requests |
| No further pings while a session opens | Up to 32 stale packets, and their pongs, per session |
| A token bucket for speculative look-ups; a fenced owner triggers all its routes at once | Up to 200 reads a second from each host |
| 16 idle links checked a second | A ping a second on every link |

The remedies were not timed one by one on real hosts. The simulator's `kNoBackoff` removes the first three together. With 64 hosts in a full mesh, 300 us per packet and
5 ms per flight, it connects 0 of 2,016 channels in 5 s; with them all connect in 2.25 s, where the cores need about 1.1 s.

After [the later changes](incast.md), each remedy was removed alone in the simulator:

| removed | the mesh connects, s | share of one host's handshake capacity | packets a second from a partitioned host | backlog after the partition, ms |
| --- | --- | --- | --- | --- |
| Nothing | 1.64 | 0.83 | 574 | 130 |
| The handshakes' backoff | no channel in 10 | 0.32 | | |
| No pings while a session opens | 3.01 | 0.51 | 580 | 170 |
| The budget of probes and retransmissions | 1.67 | 0.83 | 1,516 | 70 |
| Suspension | 1.65 | 0.83 | 568 | 200 |
| The window | 1.19 | 0.83 | 574 | 160 |

The window costs time there. The simulator charges nothing for a scan, and has no limit on a server's unfinished handshakes, so it cannot show what suspension and the window are for.

The fair share replaces a token bucket for retries: it needs no queue, starves no link, and changes nothing while few requests are unanswered, so one
healed link is still noticed within 40 ms. Handshakes use the same rule with their own count, since they run on another thread.

Idle links are not entirely silent. A watch on all host records would announce fences without packets, but not a VM that left unseen and was then
lost. Checks in turn cover both at a constant rate, and the price is time: 47 s with 750 links.

Connecting now costs about the same for each link from 100 to 800 hosts ([figures](baseline.md#cost-per-host)).

## Look-ups

800 hosts had failed to connect, and I guessed that etcd answered none of their look-ups. The simulator's directory got a cost per read. In `lookup_overload_test`, 32 hosts each
need 128 routes at once from a directory that serves 250 look-ups a second, which is eleven times what fits a read's timeout of 1.5 s.

| | look-ups that end |
| --- | --- |
| Every route reads at once, with that timeout | 84 of 4,096 in 30 s: 1% of the capacity |
| **16 at a time from each host, with no timeout** | All in 16.6 s: 98% |

The timeout included the wait in the host's own admission queue. A look-up is two reads, and the second joined the end of that queue and expired there. The token bucket did not help, since it covers only routes that are known.
The window keeps the host's other transactions from waiting behind thousands of look-ups. The two parts were not measured apart.

This does not prove the guess. On a faster machine 800 hosts connected without the fix, in 35.8 s, which is before their route hints expire.
