# Peers' writes during a move

## Problem

Until the last rounds, a peer's write dirtied a whole page. Small writes across a large granted area made the source send 2.7 times the guest's memory. Whole-page writes above
`migration.bandwidth` were throttled, and waited for a second.

## Options

**Lazy** copies the pages that peers can write last, and forwards the written ranges after the first round. **Eager** also forwards each write during a round, as soon as its page is acknowledged and
has no copy in flight. It is [a patch](peer-writes-eager.patch) for the commit "Throttle from measured rates, and time FINAL from its path". It passed the scenarios' checkers, and has had no swarm run.

Simulated, one run each: 256 MiB, 160 of them granted, and 500 Mbit/s, so a limit of 4.3 s. Each cell is seconds / longest stall in ms.

| peers write | the rate is | 0.6.0 | **lazy** | eager |
| --- | --- | --- | --- | --- |
| 64 to 256 bytes, 30,000 times a second | a cap | 11.65 / 0.8 | 4.36 / 0.8 | 4.47 / 0.8 |
| Whole pages at 1.2 times the rate | a cap | 12.65 / 925 | 4.38 / 0.8 | 10.53 / 0.8 |
| The same, and the guest dirties twice the rate | a cap | 22.0 / 1,915 | 5.05 / 0.8 | 19.96 / 0.8 |
| Whole pages at 0.7 | an uplink | 8.46 / 6 | 7.30 / 7 | 7.48 / 4 |
| The same into 1 MiB, and the guest dirties 0.5 | an uplink | 8.36 / 4 | 8.55 / 4 | 18.62 / 4 |
| Whole pages at 0.85 | an uplink | 11.94 / 1,933 | 10.52 / 304 | 10.87 / 289 |

I expected eager to win. But a page that is kept clean is only written again, and lazy sends a page's writes once. Eager saves bytes only where two small writes to one page merge into a range: 1.04 times the memory
against 1.09. Under a cap, its writes also take the pages' share; exempting them was not tried. Lazy needs no new safety rule and no negotiation, so it also works toward 0.6.0.

## What each part of lazy gained

| change, each including those above | small writes | 1.2 times the cap |
| --- | --- | --- |
| Peer-writable pages last; forwarded state raises the path's rate, as pages do | 6.97 s | 8.91 s, stall 880 ms |
| Forwarding starts right after the first round, if that leaves an eighth of what it sent. Pages repay at most 10 ms of state under a cap. The guest's pages wait while the peers' backlog is larger | 4.36 s | 4.39 s, 0.8 ms |

- The controller saw only batches, so state was paced at whatever rate the pages had left.
- Under a cap, the next batch had to repay all forwarded bytes. It waited for up to 0.7 s, in which the backlog grew again.

On real processes and a busy machine, the first two rows take 4.89 and 5.02 s, with stalls of 1.2 ms.

## The peers' throttle

At 0.7 of a real uplink, one of two runs still stalled for 211 ms. Near the end a pass is one round, and I take it that two noisy ones started the throttle; that run was not traced. The first limit now needs a second without 10% of progress.
Five runs at a load average above 100 then took 8.8, 9.2, 9.3, 11.7 and 16.3 s, with stalls of 2.5, 6.4, 4.6, 40 and 39 ms. The simulated case at 0.85 takes 12.7 s and stalls for 95 ms.

A trace of such a run shows why it varies. The first round leaves a backlog of 57 MB. Each later round forwards 2 MiB in 46 ms, which is 45.6 MB/s of a link of 62.5, while the peers write 43.75.
The backlog drains by the difference, so a few percent of the link's use decide between 9 and 15 s.
After the commit "Keep the page rate growing on hosts that pause, and links fuller", five runs at a load average near 35 took 8.2, 8.5, 11.1, 11.7 and 13.2 s. The third and fourth broke the bound of 200 ms, one with a stall of 2.1 s. They were not traced.

## The window of a state

That trace made me suspect the state's fixed window of 24 chunks. It was not the cause there, but its 384 KB did cap forwarded writes at 77 MB/s over a round trip of 5 ms. The window of a running guest's state now follows
the path's rate and round trip, up to what the destination offers. Simulated, with 256 MiB and links of 2.5 Gbit/s; seconds / longest stall in ms:

| round trip, and the peers' writes | fixed window | by the path |
| --- | --- | --- |
| 1 ms, 164 MB/s | 2.07 / 14 | 1.88 / 14 |
| 5 ms, 102 MB/s | 4.91 / 2,843 | 1.86 / 34 |
| 5 ms, 164 MB/s | 7.91 / 6,724 | 11.1 / 2,694 |

The last row meets the next limit: a round has at most 2 MiB, and the next starts only when it is acknowledged.

## Holding the peers once

A slowed peer's calls queue up for as long as the rounds take to catch up. I tried to stop the peers entirely instead, for at most 125 ms, whenever the backlog would leave in that time and had not shrunk for eight times as long.
It is [a patch](peer-writes-hold.patch) for the commit "Model peers' writes that are staged at the destination".

In 48 simulated cases, with peers at 0.6 to 0.9 of an uplink, it changed six. The stall fell in two (1,659 to 1,319 ms and 1,177 to 350), and rose in four (4 to 98, 85 to 98, 41 to 227 and 591 to 763).
I had forgotten that the peers' own link is as full: at 0.8 of it, they need four times a hold's length to catch up. On real processes, with 2 GB/s of writes into 40 MB, one run stalled for 131 ms with it, and one under another load for 340 without. It is not in the daemon.

Two of those cases never ended, with or without it: see [the bug](bugs/bug-guest-pages-wait-for-backlog.md).

## What followed

[The stream of writes](write-stream.md) replaced the rounds of 2 MiB, staged writes at the destination, and brought the hold back for rounds under 40 ms.
