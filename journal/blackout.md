# The blackout

## Problem

`single-vm` had a blackout of 0.9 to 2.2 ms, where a guest that dirties little has 0.3. A trace of every message, wake-up and round
showed two kinds of cut.

| cut | time | where it went |
| --- | --- | --- |
| A pause, one more round, and a FINAL of 0.4 KiB | 0.87 ms | 0.49 for 57 pages through both urgent page threads, and 0.38 for FINAL, READY and RELEASE, mostly wake-ups |
| A FINAL of 18 pages | 1.5 ms | 0.24 to encode it and 0.6 to receive it, into buffers that had never been touched. One send that woke a core took 0.44 |

The guest dirties a page every 16 µs. A round on the page threads has four wake-ups and takes 0.5 to 1 ms, so it leaves 30 to 60 pages.

## Options

`single-vm` on a Zen 5 with the trace compiled in. Each row includes the kept rows above it, and each figure is one run.

| option | blackout, ms | kept |
| --- | --- | --- |
| Before | 0.87, 1.2, 1.4, 1.5 | |
| Poll for replies, and send rounds of up to 256 KiB **inline**, in the state as FINAL is | 1.29, 0.18, 1.09 | both |
| Inline rounds of up to 512 KiB | 0.21, 1.33, 0.21, 1.94 | no |
| And keep freed buffers (`mallopt`) | 0.19, 0.18, 0.20, 0.28 | the buffers |
| **Inline rounds of at most 256 KiB each, from a remainder of up to 1 MiB** | 0.23, 0.19, 0.31, 0.30 | yes |
| Also after rounds of 2 to 5 ms, if few of the bytes are peers'; at 400 MiB/s | 0.17, 0.18, 0.23 | yes |

- A warm inline round takes 0.15 to 0.4 ms, so three to ten of them leave nothing for FINAL.
- I expected inline rounds to be enough. But glibc returned their buffers to the kernel after each round, and a page then cost more in
  page faults than the 16 µs in which the guest dirties the next. The remainder grew, and the attempt ended in a pause.
- A host sends two inline rounds at a time, after [a review](design-review.md#the-changes-for-020). Charging them to FINAL's budget was
  rejected unmeasured, since rounds toward a paused destination would then block every other cut.
- A first round is still cold. Bounding a round's size bounds that cost, and how long it holds the host's thread.
- Running the guest on FINAL, or sending RELEASE with it, would save two of the three messages. Neither was built: the first lets two
  hosts run the VM, and with the second a source could not take the VM back from a paused destination.
- Of the 0.2 ms that remain, 0.06 are the benchmark's own observer. Three bare datagrams take 0.02 ms between threads that poll, and
  0.17 between threads that sleep on different cores (`roofline_benchmark exchange`).

## Polling

The first version polled for 0.5 ms and kept its core. On a Zen 3 with Linux 6.18 the other host was often woken on that same core, so
each message waited for a whole poll: 1.6 and 1.8 ms, against about 1.0 with no polling. The bare probe showed it too, with 8 ms.
Polling now yields, and ends when a yield shows that the core is shared. A host does not poll while its wake-ups are late.

## Host loops behind page threads

The worst stalls and blackouts of `host-drain-2gib` were not in the handoff. Each wait of a host loop for a core was recorded, with the
thread that held it. Nearly all were behind a page thread, which Linux lets finish its slice. Hosts are separate scheduler groups, so a
nice level or `SCHED_IDLE` does not act between them.

Zen 3, 40 guests of 128 MiB, three alternating runs. Rows after the second include polling.

| option | waits over 0.7 ms behind a page thread | worst blackout, ms | worst stall, ms |
| --- | --- | --- | --- |
| No polling | 116, 97, 80 | 1.12, 0.83, 1.80 | 3.2, 2.4, 2.0 |
| Polling | 69, 60, 82 | 1.57, 1.07, 0.93 | 3.0, 2.8, 1.8 |
| A 0.4 ms slice for page threads | 50, 71, 72 | 0.55, 1.14, 0.67 | 2.1, 1.9, 1.7 |
| A 20 ms slice for page threads, so that the loop preempts them | 19, 18, 14 | 0.48, 0.60, 0.98 | 4.1, 2.5, 2.3 |
| A 0.5 ms slice for the loop | 80, 58, 106 | 1.45, 2.56, 0.99 | 1.8, 2.9, 1.9 |
| **Page threads yield after each 240 KiB** | 0, 1, 0 | 0.52, 0.49, 0.59 | 2.0, 3.4, 1.6 |

In a shortened `heavy-precopy`, yielding took those waits from 33, 42 and 46 to 0, 0 and 1. A yield forfeits the thread's slice, so a
thread yields only while it spends less time in the run queue than on a core. That rule was reasoned: the starvation that first
suggested it turned out to be [the handshake thread's](page-transfer.md#beside-busy-cores).

Three smaller delays went too, and were not timed by themselves. A saturated loop held FINAL and RELEASE back for its guests' slices,
which was 2 ms each in the worst cut of a `heavy-precopy` trace. Logging the attempt held CONFIRM back for 0.1 ms, and the directory's
call held the gate's acknowledgments for 0.15.

## Result

On the Zen 3, before and after, in separate series. In the first run of the later one, the outer host withheld a sixth to a quarter of the
CPU time, and the bare probe's stall rose with ours.

| worst of a run, ms | before | after | bare UDP beside a bare copy |
| --- | --- | --- | --- |
| `heavy-precopy`, stall | 6.4, 7.0, 11.4 | 20.4, 3.8, 3.7 | 5.2, 0.70, 0.39 |
| `host-drain-2gib`, stall | | 22.7, 1.6, 3.8 | 7.7, 1.7, 1.5 |
| `host-drain-2gib`, blackout | | 10.5, 0.74, 0.73 | 0.73, 0.16, 0.23 |

## The slow mode

With TLS on the Zen 3, `single-vm` had a blackout of 0.2 to 0.3 ms in some runs and 1.2 to 2.5 in others. I had blamed the slower cipher. In
eight traced runs, on a busy outer host, three ended in a cut, after 0.45 to 0.77 ms, and five in a **pause** for one more round, after 0.9 to 3.5.

- The first two inline rounds are cold. Each took 1.3 to 3.8 ms, as it first touched its buffers, and left up to 1.2 MiB.
- A warm one took 0.6 to 1 ms for 256 KiB, in which the guest dirties 200. On the Zen 5, encryption is a seventh of a round and `sendmmsg` half. So a backlog
  took ten rounds to remove, and any late wake-up among them counted as a plateau. After six, the guest was paused for whatever was left.
- Inline rounds also counted toward the page threads' plateau, so one late round could throttle the guest.

| change | result | kept |
| --- | --- | --- |
| A short round that leaves 256 KiB more than the best one is an outlier, and the page threads take its backlog. Ten regressions end the inline rounds, and only the page threads' rounds make a plateau | Zen 5 with a busy outer host: 0.41, 0.22 and 0.29 ms, each after two to four outliers | yes |
| Prefetch the next page while one is exported | 90 to 55 µs of a round's 420 | yes |
| A pause for at most 256 KiB sends it inline | A blackout of 0.70 ms in the one traced case; not compared | yes |
| Throttle the guest during the last rounds | Not built: it would shorten the longest pause and lose more of the guest's time | no |

With the next section's change and [a faster cipher](cipher.md), on a quiet Zen 3 and alternating with 0.2.0:

| `single-vm` with TLS, blackout in ms | 0.2.0 | after |
| --- | --- | --- |
| 250 MiB/s | 1.05, 1.11, 1.19, 1.26, 1.36, 1.63, 2.04, 2.44 | 0.22, 0.27, 0.36, 0.38, 0.40, 0.46, 0.48, 1.39 |
| 1,000 MiB/s | 1.74, 2.11, 2.87 | 1.18, 1.24, 1.49 |

The run with 1.39 was not traced. Its stall of 1.2 ms, against 0.5 to 0.7 in the others, suggests a late handoff message and not a pause.
On a quiet Zen 5, alternating with QEMU's 3.3 to 7.4 ms, neither version had a slow run in three: 0.17 to 0.23 ms.

## Hotter guests

All of a round of up to 16 MiB went through the one urgent thread, at 1.3 GB/s, while twelve others were idle. A guest that dirties nearly
that much stayed at 2 to 5 MiB, and was paused for it. An urgent round is now divided into up to twelve batches of at least 256 KiB, which use
every connection while the host has no other batch to send. `single-vm` on the Zen 5, blackout in ms:

| dirty rate | one urgent thread | shared |
| --- | --- | --- |
| 500 MiB/s | 0.28, 0.21, 1.10 | 0.18, 0.20, 0.18 |
| 1,000 MiB/s | 2.2, 3.7, 4.8 | 0.71, 0.72, 0.83 |
| 2,000 MiB/s | not run | 1.08, 1.07, 0.90 |

On a lossy network, each further connection is a further chance that the round waits for TCP's timer. That was not measured.

In a shortened `heavy-precopy`, a paused guest waited for one more round, of 0.09 to 0.57 ms, to send 22 to 31 KiB of its peers' writes. It is now
cut once the rest fits half of FINAL.

[The stall's tail](stall-tail.md) has the waits of host loops that remained.
