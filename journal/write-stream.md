# Peers that write at full speed during a move

## Problem

[Forwarding](peer-writes.md) went in rounds of at most 2 MiB, each of which waited for its acknowledgment, and used about 73% of the link. Whatever it could not keep up with started the peers' throttle, which breaks the bound of 200 ms.
Peers at 0.7 of a real uplink did so in two runs of five, 164 MB/s over a round trip of 5 ms waited 2.7 s, and so did any peer that was faster than the source's path.

## Options

The tuning key `peer_writes` selects each, and `tools/compare_peer_writes.py` prints these tables.

| policy | |
| --- | --- |
| `in-rounds` | As before. It remains for 0.6.0 destinations |
| `forward` | States are pipelined. A paced stream of small ones carries the writes across the ends of rounds, and FINAL queues behind it |
| `stage` | Each peer's host also sends its writes to the destination, and the source sends references |
| **`stage-when-needed`** | `forward`, and then `stage` if the peers write 1.25 times what is forwarded, or a second passes without progress |

Simulated, one run each: 64 MiB of which 40 are granted, whole pages, and a path of 500 Mbit/s, so a limit of 1.07 s. The load is the peers' rate over the path's. Each cell is seconds / the peers' longest wait in ms.
"Egress" is an uplink that limits only what the rack sends, as when a drain fills it.

| bottleneck | round trip | load | `in-rounds` | `forward` | **`stage-when-needed`** | `stage` |
| --- | --- | --- | --- | --- | --- | --- |
| cap | 0.1 ms | 0.85 | 1.12 / 1 | 1.12 / 1 | 1.12 / 1 | 1.10 / 2 |
| cap | 0.1 ms | 3.0 | 1.13 / 2 | 1.13 / 2 | 1.13 / 2 | 1.12 / 2 |
| cap | 5 ms | 3.0 | 1.56 / 43 | 1.34 / 16 | 1.34 / 16 | 1.32 / 23 |
| cap | 20 ms | 0.85 | 2.81 / 198 | 2.04 / 66 | 2.04 / 66 | 1.96 / 90 |
| cap | 20 ms | 3.0 | 4.51 / 1329 | 2.32 / 69 | 2.32 / 69 | 2.03 / 142 |
| uplink | 0.1 ms | 0.5 | 1.55 / 7 | 1.57 / 6 | 1.57 / 6 | 1.85 / 3 |
| uplink | 0.1 ms | 0.85 | 2.95 / 13 | 2.52 / 14 | 2.52 / 14 | 2.96 / 29 |
| uplink | 0.1 ms | 0.92 | 3.77 / 1013 | 3.70 / 674 | 4.52 / 161 | 4.52 / 37 |
| uplink | 5 ms | 0.5 | 2.26 / 44 | 1.87 / 23 | 1.87 / 23 | 2.49 / 31 |
| uplink | 5 ms | 0.85 | 13.85 / 315 | 5.35 / 73 | 3.27 / 40 | 3.00 / 88 |
| uplink | 5 ms | 0.92 | 5.54 / 948 | 4.73 / 41 | 4.73 / 41 | 3.56 / 322 |
| uplink | 20 ms | 0.5 | 6.05 / 330 | 2.56 / 72 | 2.56 / 72 | 3.03 / 121 |
| uplink | 20 ms | 0.85 | 5.82 / 2231 | 3.91 / 100 | 3.91 / 100 | 6.20 / 236 |
| uplink | 20 ms | 0.92 | 4.72 / 3067 | 7.07 / 582 | 4.88 / 581 | 8.39 / 382 |
| host link | 0.1 ms | 0.85 | 3.11 / 49 | 2.44 / 9 | 2.44 / 9 | 2.71 / 46 |
| host link | 0.1 ms | 0.92 | 3.85 / 1276 | 3.72 / 698 | 3.54 / 667 | 3.87 / 703 |
| host link | 5 ms | 0.85 | 15.03 / 318 | 4.38 / 40 | 3.58 / 69 | 3.24 / 85 |
| host link | 5 ms | 0.92 | 6.13 / 1067 | 4.08 / 700 | 4.01 / 622 | 3.77 / 288 |
| host link | 20 ms | 0.85 | 5.82 / 2232 | 3.87 / 102 | 3.87 / 102 | 3.81 / 331 |
| host link | 20 ms | 0.92 | 4.72 / 2978 | 5.04 / 128 | 5.04 / 128 | 4.26 / 378 |
| egress | 0.1 ms | 0.85 | failed | 2.56 / 9 | 2.56 / 9 | 1.20 / 6 |
| egress | 0.1 ms | 1.5 | 4.52 / 571 | 4.03 / 543 | 1.69 / 6 | 1.26 / 6 |
| egress | 0.1 ms | 3.0 | 3.44 / 1166 | 3.37 / 1067 | 1.76 / 6 | 1.37 / 6 |
| egress | 5 ms | 0.85 | 19.97 / 81 | 3.85 / 44 | 3.85 / 44 | 1.50 / 23 |
| egress | 5 ms | 1.5 | 4.66 / 1013 | 4.18 / 585 | 2.11 / 23 | 1.58 / 23 |
| egress | 5 ms | 3.0 | 4.29 / 1556 | 3.69 / 1057 | 2.24 / 72 | 1.69 / 23 |
| egress | 20 ms | 0.85 | 4.86 / 1305 | 7.03 / 73 | 7.03 / 73 | 2.20 / 90 |
| egress | 20 ms | 1.5 | 5.67 / 2294 | 4.94 / 780 | 2.94 / 200 | 2.26 / 97 |
| egress | 20 ms | 3.0 | 6.80 / 3383 | 4.96 / 1553 | 3.16 / 183 | 3.13 / 140 |

The failed run was not traced; its timeout is 40 s. At 2.5 Gbit/s and 5 ms, 164 MB/s went from 7.76 / 2,365 to 1.68 / 18, and 250 MB/s from 4.46 / 2,973 to 2.35 / 26.

- **The stream gives nearly all of the gain** wherever a link limits both directions, since peers then cannot outrun the path. It also shortens the handoff: FINAL used to carry a round trip of writes, in a window of 384 KB.
- **Staging wins only where the source sends more slowly than it receives.** There it is the only method that keeps the bound. Always on, it is faster there still, but elsewhere its copies compete with the pages for the
  destination's link, and with the peer's own writes for the peer's.
- At 0.92 no policy is reliable. Forwarding reaches about 0.9 of a link, and such a peer needs twelve times any wait to catch up.

On real processes, alternating, with TLS and `tools/fabric.py --uplink-rate 500mbit --egress-only`, the same guest and a load of 2:

| | seconds | longest wait, ms |
| --- | --- | --- |
| `forward` | 3.27, 3.69, 3.24 | 934, 894, 898 |
| **`stage-when-needed`** | 1.89, 1.91, 1.88 | 7.4, 5.9, 10.1 |

The case of 0.7 of a real uplink, with 256 MiB, now takes 8.2 to 8.5 s in five runs, and its longest wait is 6.6 to 10 ms. It took 8.2 to 13.2 s, and waited for up to 2.1 s.

## What a reference is

The first model had the source log a digest of each write as it applied it, keyed for the attempt, and needed six rules. It missed a case: a native guest's page is write-protected only just before its batch is read, so a store
between the batch's choice and that is in no log. An older reference then lands on top of it. The model now has that window, and its mutant `digest_of_the_write` shows the loss.

So a reference is the digest of **what the range holds when it is sent**. It says exactly what the bytes would, and the rule that a batch drops older references is not needed. Copies are found by digest alone, with no sender or sequence number.
The digest is SHA-256 and has no key: it resists chosen collisions by itself, and `src/core` has no source of secrets. The model has 19,156 states with three writes and two stores.

| rule | mutation | the first swarm seed that caught it |
| --- | --- | --- |
| No state leaves with a page that a batch has | `kStateBesideBatch` | 42 |
| No batch takes a page that a state has | `kBatchBesideState` | 639 |
| A copy must have the digest | `kIgnoreWriteDigest` | 11 |
| The source resends what the destination lacked | `kIgnoreMissingWrites` | 13 |
| A reference discards its page's block hashes | `kReferenceKeepsBlockHashes` | 855 |
| FINAL has the bytes of unanswered references | `kCutBeforeAnswer` | 10 |

The second and the fifth escaped 6,000 seeds until some seeds had guests that do little else than write and store to the same pages.

## Small writes

The dirty log has one range for each page, so several writes of 64 bytes cost about half a page. I found this only because `stage` rescued writes that are too small to be staged: it kept each write's extent. `WriteQueue` now always does.
With 16 MiB, 100 Mbit/s of egress and 5 ms:

| bytes | load | `in-rounds` | `forward` | **`stage-when-needed`** |
| --- | --- | --- | --- | --- |
| 64 | 0.3 | 5.77 / 1,294 | 3.19 / 71 | 3.19 / 71 |
| 64 | 0.5 | 5.94 / 1,587 | 4.69 / 437, and 6.21 / 1,548 with one range | 6.16 / 71 |
| 64 | 1.5 | 6.41 / 2,285 | 5.20 / 757 | 7.86 / 819 |
| 512 | 0.5 | 4.17 / 71 | 3.10 / 71, and 7.24 / 146 with one range | 3.10 / 71 |
| 512 | 3 | 6.50 / 2,177 | 5.85 / 1,436 | 4.31 / 120 |

In the second row, staging helps only by delaying the throttle. A reference takes 40 bytes, so the third row has no remedy.

## Writes that the loop cannot forward

A VM of 128 MiB received 1 GB/s of whole pages into 20 MB, on loopback. Forwarding runs on the loop that also receives them, so the stream converged, but the peers waited for 115, 853 and 807 ms; `in-rounds` gave 262, 599 and 305.
The page threads send those 20 MB in under 20 ms. So they now keep such pages, and if a round does not halve them, the peers are held for one more. The waits are 4 to 16 ms in eight runs.
The machine was busier during the earlier runs, whose waits before the move were up to 19 ms.

[An earlier hold](peer-writes.md#holding-the-peers-once) lost because it lasted up to 125 ms, for peers whose own link was nearly full. At 1.5 GB/s the waits were 38, 50 and 66 ms in three runs, and about 500 in two whose loop was already 300 ms behind before the move.

## Wrong guesses

- **Staging whenever the backlog shrinks slowly.** At 0.85 of a host link it raised the wait from 15 to 344 ms, and from 95 to 556 over 20 ms. Hence the factor of 1.25.
- **The page rate alone as the copies' congestion control.** With no window, a queue on a slow destination's link stayed full. A copy now leaves only while the path's probes return in time.
- **A copy that serves any number of references.** A test's peers all wrote the same bytes, so its VM moved to a link twenty times too slow for them. It would also have shown equal data of different peers.
- **Ignoring the writes in flight at the cut.** Behind a destination of 1.5 MB/s, a FINAL of 3 KB waited 250 ms for them.

## The throttle

It stays for reads, and for writes that nothing above carries. Its limit only ever fell, so one plateau on a noisy path could hold a peer back for the rest of a long copy. It now doubles in each second in which the cut waits for something else.
That was prompted by a stream of 0.5 MB/s that fell 42 s behind on real machines, which was not traced or reproduced.

It also started in one simulated drain whose destination rack lost half of its packets, and a healthy peer waited 792 ms. Rounds in which a repetition times out now count a 32nd of their time toward a plateau.

## Cost

`src/core/migration` grew by about 1,250 lines, and by 300 of tests. No rule of the throttle could go, since each still applies to reads.
