# The first comparison of 0.7.0 with 0.6.0

The question: what do the changes of 0.7.0 gain and cost together, on a machine that runs nothing else?

Six of eight channel loads now meet their targets by the median, against none in 0.6.0. Four drains take about the same time as before. **`rack-drain` has regressed past the 200 ms bound.** [Its cause](io-threads.md#on-saturated-cores) was found and fixed afterwards. [The final code](#the-final-code-against-060) has its own runs below.

## Method

Runs of `cutover bench FILE --json` at commit a3971ea alternate with 0.6.0 on a VM with 32 AMD EPYC cores, 128 GiB and Linux 6.18; `fabric-rack` runs under `tools/fabric.py`.
The VM waited for its host for 3, 4 and 28 s in the passes of 0.7.0, and 76, 2 and 10 s in those of 0.6.0. No run had a violation. Bold marks a median that misses its target.

Both are release builds, and 0.6.0 is commit ea50159. The measured tree also has the build fix below. A pass runs each of 13 cases once, with the scenario's own seed, and each version has three passes.
Cells give the median, with the worst in parentheses, in ms. The wait for the host is the sum over all cores and the whole pass, so it cannot be assigned to a case.

## Drains

| scenario | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s |
| --- | --- | --- | --- | --- | --- |
| `rack-drain` | 430 (3,163) | **1,857** (4,873) | **97** (170) | **1,924** (4,950) | **16.1** (24.3) |
| the same in 0.6.0 | 27 (41) | **64** (108) | **37** (57) | **112** (158) | **17.2** (19.3) |
| its targets | | 20 | 20 | 50 | 12 |
| `fabric-rack` | 1.5 (2.0) | 4.7 (5.0) | 1.7 (2.9) | 6.2 (7.4) | 6.0 (6.0) |
| the same in 0.6.0 | 1.5 (1.5) | 4.2 (5.2) | 1.3 (2.0) | 6.1 (7.0) | 6.0 (6.4) |
| its targets | | 5 | 2 | | 6.5 |
| `heavy-precopy` | 1.5 (1.8) | 3.7 (4.1) | 3.5 (5.4) | 5.6 (11) | 8.0 (8.1) |
| the same in 0.6.0 | 1.4 (1.4) | **6.1** (6.3) | 7.4 (10) | 7.9 (10) | 8.1 (8.1) |
| its targets | | 5 | 10 | | |
| `backend-storm` | 2.4 (5.0) | 4.0 (9.5) | 2.5 (4.9) | 5.5 (11) | 0.33 (0.35) |
| the same in 0.6.0 | 1.6 (2.6) | **5.4** (6.6) | 1.3 (3.0) | 6.5 (8.3) | 0.33 (0.33) |
| its targets | | 5 | | | |
| `single-vm` | 0.40 (0.69) | 0.40 (0.69) | 0.32 (0.54) | 2.2 (2.4) | 0.30 (0.35) |
| the same in 0.6.0 | 0.28 (1.0) | 0.28 (1.0) | 0.17 (0.19) | 1.0 (3.7) | 0.26 (0.36) |

`fabric-rack`'s targets are those of the `fabric` row in `tools/fabric_rows.py`. `heavy-precopy`'s are on the longest stall and blackout, and `rack-drain`'s 50 ms is on `peer_latency_ms.max`; each equalled its column in every run.
`single-vm` has no target, and one switchover a run.

| other target | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| `rack-drain`: 1,600 attempts in flight; guest progress of 0.99 | 1,600; 1.000 in each run | the same |
| `heavy-precopy`: guest progress of 0.95 | 0.998 (0.997) | 1.000 (0.999) |
| `backend-storm`: a bystander waits at most 5 | **5.5** (7.5) | 2.6 (3.2) |

| scenario | baseline p50 | baseline p99 | longest stall | longest blackout | GB sent |
| --- | --- | --- | --- | --- | --- |
| `rack-drain` | 7.9 (9.4) | 13 (16) | 1,894 (4,947) | 178 (283) | 27.3 (28.5) |
| the same in 0.6.0 | 7.4 (10) | 12 (16) | 101 (131) | 74 (124) | 27.2 (27.3) |
| `fabric-rack` | 1.00 (1.0) | 1.3 (4.4) | 5.6 (5.7) | 1.8 (3.4) | 21.5 (21.5) |
| the same in 0.6.0 | 1.0 (1.1) | 1.5 (4.6) | 4.5 (6.0) | 1.3 (2.1) | 21.5 (21.5) |
| `heavy-precopy` | 0.49 (0.75) | 0.86 (1.1) | 3.7 (4.1) | 3.5 (5.4) | 19.4 (19.4) |
| the same in 0.6.0 | 0.47 (0.70) | 0.80 (0.95) | 6.1 (6.3) | 7.4 (10) | 19.6 (19.6) |
| `backend-storm` | 1.1 (1.1) | 1.7 (2.1) | 4.4 (11) | 2.9 (7.6) | 0.53 (0.53) |
| the same in 0.6.0 | 1.0 (1.1) | 1.8 (3.4) | 6.3 (7.9) | 4.4 (7.2) | 0.53 (0.53) |
| `single-vm` | 0.22 (0.28) | 0.54 (0.66) | 0.40 (0.69) | 0.32 (0.54) | 2.2 (2.2) |
| the same in 0.6.0 | 0.20 (0.24) | 0.43 (0.57) | 0.28 (1.0) | 0.17 (0.19) | 2.2 (2.2) |

### `rack-drain`

| run, in order | wait for the host, s | exit status | stall p50 | stall p99 | blackout p99 | longest healthy operation | aborted attempts | drain, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 76 | 0 | 41 | 108 | 57 | 158 | 0 | 19.3 |
| 0.7.0 | 3 | 3 | 55 | 575 | 58 | 626 | 1 | 14.0 |
| 0.6.0 | 2 | 0 | 15 | 24 | 15 | 43 | 0 | 11.3 |
| 0.7.0 | 4 | 3 | 430 | 1,857 | 97 | 1,924 | 2 | 16.1 |
| 0.6.0 | 10 | 0 | 27 | 64 | 37 | 112 | 0 | 17.2 |
| 0.7.0 | 28 | 3 | 3,163 | 4,873 | 170 | 4,950 | 8 | 24.3 |

Every other drain exited with 0 and aborted no attempt.

The cause is not traced. What the figures show:

- The wait for the host does not explain it: 0.7.0 failed with 3 s of it, and 0.6.0 kept the bound with 76 s.
- The baseline is about the same in both versions, so the delay comes with the drain.
- The stall p99 is 10 to 29 times the blackout p99, against under 2 in 0.6.0. So most of a send's wait lies outside the guest's pause.
- The bytes sent are within 5% of 0.6.0's.

### The others

`heavy-precopy` halves its blackout, and now meets its targets in every run. `backend-storm` has a higher median for stall p50, blackout p99 and the bystanders' wait, and a lower one for stall p99;
the versions' ranges overlap in each. `single-vm`'s blackout is longer in every run: 0.21 to 0.54 against 0.15 to 0.19. `fabric-rack` shows no difference beyond the ranges.

## Channels

These loads last 1 to 3 s after a warm-up of 1 s, on loopback with an MTU of 1500 in a network namespace (`unshare -n`, `ip link set lo up mtu 1500`).
The figures are `peer_latency_ms`, or `bystander_latency_ms` for the bystanders. Only that row moves VMs. A run over 200 ms exits with status 3.

| load | p50 | p99 | target for p99 | runs over 200 ms | p50 in 0.6.0 | p99 in 0.6.0 | its runs over 200 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One backend sends 2 million notifications/s to 2,500 guests | 17 (59) | **95** (195) | 10 | 0 | 13 (763) | **95** (965) | 1 |
| Four backend hosts write 1.1 GB/s to one host | 0.47 (0.47) | 0.97 (6.8) | 5 | 0 | 123 (199) | **2,449** (4,765) | 3 |
| Four backend hosts send 1 million notifications/s to one host | 0.47 (0.51) | 1.5 (1.5) | 2 | 0 | 1.2 (3.2) | **7.4** (52) | 0 |
| Bystanders of a tenant that receives 1.3 million notifications/s | 0.36 (0.41) | 1.6 (1.7) | 2 | 0 | 0.88 (1.1) | **38** (49) | 0 |
| One stream carries 300 MB/s over a round trip of 1 ms | 5.0 (2,449) | **3,188** (3,859) | 5 | 3 | 2,718 (3,322) | **4,631** (5,436) | 3 |
| A backend with 130,000 channels makes 80,000 rebinds/s | 0.41 (0.48) | 0.76 (0.93) | 10 | 0 | 1.4 (4.3) | **42** (50) | 0 |
| One backend writes 1.5 GB/s in 4 KiB writes | 0.70 (0.70) | 1.2 (1.3) | 5 | 0 | 1,124 (2,248) | **1,963** (3,926) | 3 |
| A native backend makes 12,000 rebinds/s and 50,000 notifications/s | 0.29 (0.30) | 0.52 (0.57) | 10 | 0 | 8,120 (8,120) | **8,993** (8,993) | 3 |

| load | longest operation | in 0.6.0 |
| --- | --- | --- |
| One backend sends 2 million notifications/s to 2,500 guests | 99 (200) | 100 (980) |
| Four backend hosts write 1.1 GB/s to one host | 5.1 (29) | 3,858 (4,958) |
| Four backend hosts send 1 million notifications/s to one host | 2.9 (4.7) | 9.2 (63) |
| All guests, with a tenant that receives 1.3 million notifications/s | 3.9 (4.2) | 81 (97) |
| One stream carries 300 MB/s over a round trip of 1 ms | 3,233 (3,880) | 4,665 (5,517) |
| A backend with 130,000 channels makes 80,000 rebinds/s | 1.3 (2.7) | 54 (61) |
| One backend writes 1.5 GB/s in 4 KiB writes | 6.9 (10) | 1,969 (3,946) |
| A native backend makes 12,000 rebinds/s and 50,000 notifications/s | 0.74 (0.93) | 9,001 (9,034) |

- **2,500 guests** was suspected of a regression. The p99s were 95, 195 and 49, against 28, 965 and 95 in 0.6.0, so three runs neither show nor exclude one. Both versions miss the target, and one run of 0.7.0 reached 199.7 ms.
- **One stream** still falls seconds behind in every run. Its p50 was 5 ms in two runs and 2.4 s in the third.
- **1.1 GB/s to one host** missed its target in one run.

## A clean build failed

The first attempt measured nothing: `./dev build` of a3971ea failed in an empty directory, although incremental builds passed. The compiler's message was not kept.
`ninja -t missingdeps` showed 12 objects of `native-workload` that include `drain.pb.h` with no dependency on its generation. With that dependency, the next clean build passed.

## Version 0.6.0 against 0.5.0

This earlier series used the same method.

Runs of `cutover bench` at commit dbdc99f alternate with 0.5.0 on a VM with 32 AMD EPYC cores; `fabric-rack` runs under `tools/fabric.py`. The VM waited for its host for 85, 8 and 23 s in the passes of 0.6.0,
and 4, 46 and 6 s in those of 0.5.0. The pass with the longest wait gave most of each version's worst figures. Every run exited with 0.

| scenario | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s |
| --- | --- | --- | --- | --- | --- |
| `rack-drain` | 21 (33) | 38 (88) | 26 (44) | 97 (129) | 13.0 (18.3) |
| the same in 0.5.0 | 17 (22) | 29 (62) | 16 (28) | 48 (116) | 11.7 (16.4) |
| `fabric-rack` | 1.5 (2.1) | 4.8 (5.1) | 1.4 (2.1) | 7.1 (10) | 6.0 (6.3) |
| the same in 0.5.0 | 1.4 (1.4) | 4.8 (4.9) | 1.5 (1.7) | 7.5 (12) | 6.0 (6.2) |
| `heavy-precopy` | 1.7 (1.8) | 3.8 (7.0) | 7.2 (8.5) | 9.4 (11) | 8.1 (8.3) |
| the same in 0.5.0 | 1.4 (1.6) | 3.1 (6.7) | 4.7 (6.0) | 5.0 (7.0) | 8.1 (8.1) |
| `backend-storm` | 1.8 (4.4) | 4.4 (7.9) | 1.6 (3.0) | 5.1 (8.4) | 0.33 (0.35) |
| the same in 0.5.0 | 1.6 (2.2) | 3.0 (6.2) | 1.2 (1.6) | 5.7 (6.4) | 0.33 (0.33) |
| `faults-at-peak`, whose stall includes its faults | | | 18 (19) | 141 (141) | 23.4 (24.2) |
| the same in 0.5.0 | | | 16 (16) | 115 (139) | 22.9 (24.0) |

The longer blackouts of `rack-drain` and `heavy-precopy` are not traced. Both versions miss `rack-drain`'s targets on this machine.

## After the write stream and the duplex ring

Commit 94a2ea9b and 0.6.0 with LTO, in three alternating passes on 32 EPYC cores. The VM waited 143, 86 and 51 CPU seconds for its host in 0.6.0's passes, and 77, 45 and 53 in the longer ones of the new commit, so it was not quiet.

| | version | drain, s | stall p50, ms | stall p99 | blackout p99 | longest operation |
| --- | --- | --- | --- | --- | --- | --- |
| `fabric-rack` | 0.6.0 | 6.29, 6.01, 5.87 | 2.0, 2.0, 2.0 | 5.3, 4.7, 5.0 | 2.5, 2.5, 2.1 | 7, 14, 12 |
| | new | 5.65, 5.70, 5.64 | **2.6, 2.5, 2.3** | 6.3, 5.4, 4.8 | 2.9, 2.7, 2.5 | 10, 14, 9 |
| `rack-drain` | 0.6.0 | 20.5, 18.9, 17.5 | 46, 40, 30 | 172, 131, 83 | 72, 55, 40 | **267**, 192, 122 |
| | new | 12.4, 11.8, 12.5 | 46, 36, 48 | 144, 78, 158 | 64, 50, 68 | **330**, 140, **226** |
| `backend-storm` | 0.6.0 | 0.41, 0.33, 0.35 | 5.4, 2.7, 3.5 | 11.6, 6.4, 8.1 | 6.3, 4.7, 3.8 | 13, 7, 9 |
| | new | 0.35, 0.35, 0.35 | 4.1, 2.4, 1.8 | 7.2, 6.9, 5.7 | 5.5, 2.2, 2.3 | 9, 7, 7 |
| `heavy-precopy` | 0.6.0 | 8.32, 8.13, 8.28 | 2.2, 1.7, 2.0 | 4.3, 2.5, 4.0 | 8.5, 7.9, 3.4 | 9, 9, 4 |
| | new | 7.97, 8.00, 7.95 | 2.3, 1.7, 1.5 | 6.4, 4.0, 3.6 | 5.6, 3.1, 4.9 | 12, 4, 6 |

`fabric-rack`'s median stall is still a quarter above 0.6.0's. Switching off compression, the I/O threads or the page controller's new rules, one at a time, did not show a cause within that machine's noise. [Smaller runs](page-pacing.md#the-queue-of-a-fuller-link) later traced a part of it to the fuller link.

In the same passes SQLite made 3,864, 4,334 and 4,841 transactions a second beside its disk, and 1,021, 1,309 and 1,318 across loopback. That is 0.26 to 0.30, against an aim of a third.

## The final code against 0.6.0

Commit 0d223a33 and ea50159, by [the same method](#method), with LTO in the new build. **The VM was not quiet:** it waited 50, 267 and 15 CPU seconds for its host in 0.6.0's passes of about 130 s,
and 126, 222 and 33 in the new commit's passes of about 205 s, which also ran the loads below. No run had a violation.

| scenario | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s |
| --- | --- | --- | --- | --- | --- |
| `rack-drain` | 39 (64) | **178** (1,182) | **63** (292) | **272** (1,774) | **18.3** (18.8) |
| the same in 0.6.0 | 23 (42) | **45** (1,145) | **30** (265) | **94** (1,549) | **15.0** (24.1) |
| `fabric-rack` | 2.3 (2.3) | **6.4** (11) | **2.4** (2.7) | 13 (23) | 5.6 (5.7) |
| the same in 0.6.0 | 1.5 (1.7) | 4.7 (5.6) | 1.7 (2.1) | 7.3 (13) | 6.0 (6.1) |
| `heavy-precopy` | 1.7 (2.0) | 4.8 (5.3) | 7.4 (9.3) | 7.7 (50) | 8.0 (8.0) |
| the same in 0.6.0 | 1.5 (1.7) | 3.7 (9.1) | 9.7 (12) | 9.7 (16) | 8.0 (8.1) |
| `backend-storm` | 2.1 (2.4) | 3.9 (5.8) | 2.2 (2.3) | 5.5 (6.8) | 0.34 (0.36) |
| the same in 0.6.0 | 2.6 (3.7) | **6.3** (7.4) | 1.9 (4.9) | 7.9 (10) | 0.34 (0.51) |
| `faults-at-peak` | 1.3 (3.3) | 3,038 (3,038) | 19 (30) | **132** (137) | 24.0 (24.1) |
| the same in 0.6.0 | 1.2 (2.0) | 3,029 (3,029) | 20 (61) | **136** (220) | 24.8 (24.9) |
| `single-vm` | 0.33 (0.49) | 0.33 (0.49) | 0.28 (0.28) | 2.3 (3.5) | 0.31 (0.33) |
| the same in 0.6.0 | 0.34 (0.54) | 0.34 (0.54) | 0.23 (0.38) | 2.5 (3.8) | 0.29 (0.31) |
| `fabric-heavy-traffic` | 4.9 (5.8) | **14** (34) | 2.9 (21) | 17 (40) | 8.2 (8.9) |
| the same in 0.6.0 | 3.2 (6.1) | 6.2 (26) | 2.1 (7.4) | 9.2 (35) | 6.2 (7.5) |

None of these regressions is traced:

- **`fabric-heavy-traffic` drains a third later,** in 8.0 to 8.9 s against 6.1 to 7.5. Its median stall p99 has doubled, with overlapping ranges.
- **`fabric-rack` stalls longer:** 1.8 to 2.3 ms at p50 against 1.5 to 1.7, with a blackout p99 of 2.3 to 2.7 against 1.7 to 2.1. It drains 7% sooner.
- **`rack-drain` exceeded the 200 ms bound in two runs,** and 0.6.0 in one, all in the three passes with the longest wait for the host. In the last pair, the quietest, it drained in 11.7 s against 15.0, with stalls 1.4 to 1.7 times as long.
  The noise hides how much of that is the code's: [commit 101e02e1](baseline.md#version-070-against-060) had a stall p99 of 44 against 40 on a quiet machine.

`backend-storm` has a lower median stall p99. Its bystanders waited at most 3.2, 2.6 and 2.9 ms, against 4.8, 4.3 and 1.9. Both versions miss the 100 ms of `faults-at-peak`, whose stall includes its faults.

Every run, in order within each scenario. Exit status 3 means an operation over 200 ms.

| scenario | version | wait for the host, s | exit status | violations | aborted attempts | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s | baseline p50 | baseline p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rack-drain` | 0.6.0 | 50 | 0 | 0 | 0 | 19.9 | 37.5 | 20.4 | 59 | 14.7 | 6.91 | 11.4 |
| | 0.7.0 | 126 | 3 | 0 | 0 | 39 | 178 | 62.8 | 272 | 18.3 | 20.5 | 44.7 |
| | 0.6.0 | 267 | 3 | 0 | 70 | 42.2 | 1145 | 265 | 1549 | 24.1 | 13.4 | 99.9 |
| | 0.7.0 | 222 | 3 | 0 | 19 | 64.3 | 1182 | 292 | 1774 | 18.8 | 10 | 17.1 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 23.4 | 45.3 | 29.5 | 94.2 | 15 | 8.15 | 13.4 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 32.8 | 75.9 | 47.1 | 146 | 11.7 | 9.62 | 14.8 |
| `fabric-rack` | 0.6.0 | 50 | 0 | 0 | 0 | 1.53 | 5.58 | 1.66 | 12.6 | 6 | 1.01 | 1.26 |
| | 0.7.0 | 126 | 0 | 0 | 0 | 1.82 | 5.31 | 2.44 | 7.62 | 5.55 | 1.04 | 2.77 |
| | 0.6.0 | 267 | 0 | 0 | 0 | 1.69 | 3.9 | 2.09 | 7.27 | 5.94 | 1.05 | 2.65 |
| | 0.7.0 | 222 | 0 | 0 | 0 | 2.26 | 10.7 | 2.33 | 23.1 | 5.71 | 1.05 | 4.12 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 1.5 | 4.71 | 1.69 | 6.65 | 6.08 | 1.01 | 1.63 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 2.34 | 6.35 | 2.69 | 12.7 | 5.56 | 1.06 | 4.74 |
| `heavy-precopy` | 0.6.0 | 50 | 0 | 0 | 0 | 1.5 | 9.06 | 11.5 | 16.1 | 8.02 | 0.694 | 7.68 |
| | 0.7.0 | 126 | 0 | 0 | 0 | 1.74 | 4.7 | 9.27 | 50.3 | 8 | 0.397 | 0.674 |
| | 0.6.0 | 267 | 0 | 0 | 0 | 1.71 | 3.7 | 9.68 | 9.71 | 8.02 | 0.453 | 0.661 |
| | 0.7.0 | 222 | 0 | 0 | 0 | 1.74 | 5.29 | 4.82 | 6.72 | 7.94 | 0.581 | 0.852 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 1.34 | 3 | 6.47 | 7.33 | 8.14 | 0.446 | 0.945 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 2 | 4.8 | 7.38 | 7.74 | 8.01 | 1.1 | 3.16 |
| `backend-storm` | 0.6.0 | 50 | 0 | 0 | 0 | 2.65 | 6.31 | 1.9 | 10.2 | 0.506 | 1.07 | 1.6 |
| | 0.7.0 | 126 | 0 | 0 | 0 | 1.97 | 3.73 | 1.97 | 5.55 | 0.359 | 1.07 | 1.71 |
| | 0.6.0 | 267 | 0 | 0 | 0 | 3.66 | 7.4 | 4.91 | 7.91 | 0.344 | 1.05 | 1.35 |
| | 0.7.0 | 222 | 0 | 0 | 0 | 2.09 | 3.87 | 2.33 | 5.41 | 0.336 | 1.06 | 1.55 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 1.82 | 5.51 | 1.72 | 6.11 | 0.332 | 1.03 | 2.52 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 2.44 | 5.83 | 2.2 | 6.84 | 0.34 | 1.09 | 2.59 |
| `faults-at-peak` | 0.6.0 | 50 | 0 | 0 | 12 | 1.14 | 3029 | 17.8 | 136 | 24 | 1.07 | 1.55 |
| | 0.7.0 | 126 | 0 | 0 | 10 | 1.27 | 3038 | 19.1 | 113 | 24 | 1.05 | 3.83 |
| | 0.6.0 | 267 | 3 | 0 | 15 | 1.96 | 3029 | 61.2 | 220 | 24.9 | 1.4 | 7 |
| | 0.7.0 | 222 | 0 | 0 | 10 | 3.29 | 3038 | 29.6 | 132 | 24.1 | 1.05 | 1.46 |
| | 0.6.0 | 15 | 0 | 0 | 12 | 1.24 | 3026 | 20.1 | 119 | 24.8 | 1.06 | 2.1 |
| | 0.7.0 | 33 | 0 | 0 | 11 | 1.27 | 3034 | 19.3 | 137 | 22.4 | 1.09 | 3.18 |
| `single-vm` | 0.6.0 | 50 | 0 | 0 | 0 | 0.342 | 0.342 | 0.233 | 1.02 | 0.293 | 0.211 | 0.508 |
| | 0.7.0 | 126 | 0 | 0 | 0 | 0.487 | 0.487 | 0.284 | 2.29 | 0.31 | 0.235 | 0.494 |
| | 0.6.0 | 267 | 0 | 0 | 0 | 0.542 | 0.542 | 0.381 | 3.76 | 0.306 | 0.329 | 3.49 |
| | 0.7.0 | 222 | 0 | 0 | 0 | 0.325 | 0.325 | 0.272 | 3.52 | 0.333 | 0.247 | 0.692 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 0.299 | 0.299 | 0.227 | 2.48 | 0.292 | 0.255 | 0.44 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 0.332 | 0.332 | 0.278 | 1.87 | 0.313 | 0.221 | 0.544 |
| `fabric-heavy-traffic` | 0.6.0 | 50 | 0 | 0 | 0 | 6.07 | 25.8 | 7.43 | 35.3 | 7.5 | 1.49 | 2.42 |
| | 0.7.0 | 126 | 0 | 0 | 0 | 5.82 | 34 | 20.7 | 40 | 7.98 | 1.46 | 1.87 |
| | 0.6.0 | 267 | 0 | 0 | 0 | 3.09 | 5.68 | 2.09 | 7.88 | 6.23 | 1.55 | 3.26 |
| | 0.7.0 | 222 | 0 | 0 | 0 | 4.62 | 10.4 | 2.86 | 14.9 | 8.9 | 1.4 | 1.92 |
| | 0.6.0 | 15 | 0 | 0 | 0 | 3.24 | 6.21 | 1.84 | 9.24 | 6.13 | 1.46 | 2.45 |
| | 0.7.0 | 33 | 0 | 0 | 0 | 4.94 | 13.9 | 2 | 16.9 | 8.24 | 1.4 | 1.98 |

The channel loads ran only in the new commit's three passes. Two runs of the first pass exceeded 200 ms.

| load | exit status | p50 | p99 | longest |
| --- | --- | --- | --- | --- |
| One backend sends 6 million notifications/s | 0, 0, 0 | 0.565, 0.614, 0.811 | 3.38, 3.05, 10.4 | 5.46, 9.49, 11.9 |
| One backend sends 2 million notifications/s to 2,500 guests | 0, 0, 0 | 3.38, 3.18, 2.92 | 11.7, 9.04, 5.96 | 17.8, 12.3, 9.33 |
| Bystanders of a tenant that receives 1.3 million notifications/s | 0, 0, 0 | 0.381, 0.356, 0.381 | 1.33, 1.16, 1.23 | 5.48, 6.42, 4.96 |
| A backend with 130,000 channels makes 80,000 rebinds/s | 0, 0, 0 | 0.43, 0.406, 0.43 | 0.827, 0.745, 0.795 | 1.33, 1.7, 1.36 |
| A native backend makes 12,000 rebinds/s and 50,000 notifications/s | 0, 0, 0 | 0.299, 0.315, 0.307 | 0.532, 0.631, 0.549 | 0.778, 5.02, 0.841 |
| One stream carries 300 MB/s over a round trip of 1 ms | 0, 0, 0 | 1.23, 1.23, 1.26 | 1.39, 1.43, 1.49 | 1.73, 2.79, 1.63 |
| `line-rate-out` | 0, 0, 0 | 1.75, 1.04, 0.86 | 55.1, 4.78, 5.31 | 59.9, 8.81, 15.5 |
| `line-rate-in` | 3, 0, 0 | 1.06, 0.975, 1.04 | 31.2, 2.39, 2.65 | 406, 6.64, 6.23 |
| `line-rate-notifications` | 0, 0, 0 | 0.795, 0.942, 1.04 | 2.65, 2.39, 2.65 | 4.37, 3.18, 6.42 |
| `line-rate-native-in` | 0, 0, 0 | 0.549, 0.422, 0.446 | 2.52, 0.827, 0.909 | 8.01, 3.11, 3.24 |
| `line-rate-native-out` | 3, 0, 0 | 0.713, 0.631, 0.582 | 457, 2.39, 1.01 | 695, 11.7, 1.63 |

| `tools/native_benchmark.py rates`, a second | one host | across loopback |
| --- | --- | --- |
| depth 1 | 174,012, 122,445, 141,177 | 28,581, 28,205, 29,708 |
| depth 32 | 792,352, 689,841, 615,140 | 115,551, 100,597, 95,520 |
| SQLite | 7,221, 7,357, 7,198 | 2,219, 2,557, 2,275 |

SQLite keeps 0.31, 0.35 and 0.32 of its rate across loopback, so the median misses the aim of a third.

## The final code against the first working version

Commit 0d223a33 and 7503a09, by the same method, on a fresh and quieter VM of the same kind. The old commit [overstates the stall, and has no prefault](baseline.md), so part of the gain is the benchmark's.

| scenario | version | wait for the host, s | exit status | violations | aborted attempts | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s | baseline p50 | baseline p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rack-drain` | 7503a09 | 33 | 0 | 0 | 1 | 63.1 | 154 | 62.3 | 181 | 19.8 | 8.7 | 12.3 |
| | 0.7.0 | 8 | 0 | 0 | 0 | 28.7 | 58.3 | 40.2 | 124 | 11.4 | 8.23 | 12.6 |
| | 7503a09 | 15 | 0 | 0 | 0 | 47.1 | 149 | 52.2 | 188 | 16.6 | 8.4 | 12.1 |
| | 0.7.0 | 8 | 0 | 0 | 0 | 26.7 | 63.6 | 37.3 | 102 | 11.4 | 9.16 | 14 |
| | 7503a09 | 2 | 3 | 0 | 1 | 44.1 | 136 | 44.5 | 204 | 15.6 | 8.18 | 11.6 |
| | 0.7.0 | 3 | 0 | 0 | 0 | 24.6 | 51 | 29.3 | 83.9 | 11 | 6.81 | 12.2 |

The drain takes 11.4 s against 16.6, and the longest operation 102 ms against 188. These runs keep the 200 ms bound, so the two above that broke it probably met the host's other tenants.
But the stall p99 of 51 to 64 is above that of 101e02e1 (at most 47). Version 0.6.0 had 24 to 64 in passes with at most 15 s of waiting. Those did not alternate with these runs.

The new commit's passes also ran `tools/performance_table.py`. Its timeout of 65 s ended it before `idle-host` and `api`.

| row | figure | three runs |
| --- | --- | --- |
| `quarter-rack` | stall p50; p99 | 1.13, 1.13, 1.16; 3.34, 3.52, 4.63 |
| | the baseline's p99; bare sockets' | 1.34, 1.33, 1.33; 1.06, 1.49, 1.21 |
| | blackout p99; longest operation | 1.10, 1.22, 1.12; 5.66, 6.87, 6.01 |
| | drain, s | 10.3, 10.3, 10.4 |
| `host-pair` | million notifications per core and second | 6.92, 7.96, 7.28 |
| | a lone notification, µs; bare UDP | 97, 75, 87; 101, 73, 75 |
| | the same on one core | 46, 44, 43; 20, 19, 20 |
| `many-links` | CPU per operation, µs | 7.84, 11.5, 7.65 |
| | bare UDP; with DTLS | 6.36, 6.34, 6.55; 9.31, 8.57, 8.20 |

`host-pair` had [11.5 million in 0.4.0](baseline.md#one-pair-of-hosts-and-the-api), on another VM.
