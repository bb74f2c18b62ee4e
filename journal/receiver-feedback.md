# A busy receiver tells its senders

## Problem

A sender with one link never batches, since it cannot tell a lone exchange from an incast. Four backends that sent a million notifications a second to one host put about four in a packet, and the host's socket overflowed.
A floor of 160 µs on every sender cured that, and made a lone exchange seven times slower.

Past its capacity, a receiver's socket held all streams' windows, so a quiet VM waited as long as the flood did. And a stream's window of 256 KiB held it to 120 MB/s on a round trip of 1 ms.

## Design

`LoadMonitor` puts two figures into a host's pongs. Version 0.6.0 ignores them and sends none, so nothing is negotiated.

- **A batch interval.** It rises while the loop is over 80% busy, and decays otherwise, so a host asks for no more than it needs. Its bound is 30 µs for each active link, which with one link is below a round trip.
  The sender applies it in the link's `PacketPacer`, so its other links do not wait.
- **An input delay.** It is the least wait of any packet in 2 ms, less 1 ms, and only while the loop never sleeps. A link that hears of one treats its heavy streams as [late](late-streams.md), and their window counts the delay as a queue.

A stream's window is now 256 KiB plus four times its link's bandwidth-delay product, up to its log. That replaces the growth by 256 KiB for each 5 ms of round trip.

| considered, and not built | why not |
| --- | --- |
| Ask for batches while the loop is saturated | The batches end the saturation, and so the request |
| Ask for the receiver's own flush interval | It is long on any host that waits for a core, so ordinary traffic would pay it twice |
| Credits that add up to the socket's buffer | An equal share is 50 KiB among 80 links, which limits a busy link on an idle host. Shares that adapt are a second controller beside the late streams' window |

So no rule bounds the sum of the windows. A sudden flood can still overflow the socket before the first pong reports it, after about 4 ms.

## Measurements

In the simulator, 16 VMs on four hosts write pages as fast as they can to a host that needs 50 µs a packet (`busy_receiver_test.cc`).

| | no feedback | feedback |
| --- | --- | --- |
| A quiet VM's longest notification, ms | 55.1 | 4.2 |
| Writes a second | 30,939 | 28,638 |

On real processes, one run each on a machine with a load average of 65 to 105, so the tails are the machine's. The second column also has the I/O threads, and the two changes were not measured apart.

| p50 and p99, ms | 0.6.0 | after |
| --- | --- | --- |
| Four hosts send a million notifications a second to one | 12.2, 56.1 | 0.32, 8.5 |
| Quiet guests beside a tenant that receives 1.3 million | 0.66, 46.7 | 0.27, 4.9 |
| One stream of 300 MB/s over 1 ms | 4.8, 3,188 | 1.1, 9.6 |
| Four hosts write 1.1 GB/s to one | 1.2, 32.8 | 0.28, 0.51 |
| 50,000 notifications a second for each of three hosts | 0.34, 1.36 | 0.31, 0.51 |
| A backend with 2,500 guests, past its capacity in both | 273, 373 | 466, 981 |

A backend that was paused for 3 s cleared its backlog in 156 to 227 ms, in four runs. It took 155 to 192 with late streams and feedback switched off, and 142 to 210 in version 0.6.0.

[stream-windows.md](stream-windows.md) has the later work on the last row, on larger send logs and on credits.
