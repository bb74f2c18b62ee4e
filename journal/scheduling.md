# Keeping a drain's own work from delaying the host loops

## Problem

In `rack-drain` the stalls of the last four fifths had a 97th percentile of 23 to 33 ms, and those of the first fifth 45 to 57. A trace of
slow loop iterations, split by `/proc/thread-self/schedstat`, showed 15 to 25 ms in the run queue and little else. No frame was waiting
for a session. The first PREPAREs had started a thousand handshakes at once, which took nine cores; a drain needs 2,900 of them.

In `backend-storm`, 250 small VMs on an unlimited link were all cut within 40 ms, while their pages took every core.

Figures are stall p99 in ms on 32 virtual cores. The *small rack* is `rack-drain` with 4 MiB guests. Differences below a quarter are noise.

## Handshakes

| option | result | kept |
| --- | --- | --- |
| Cheaper handshakes | One takes 1.1 ms with warm caches and 3.6 in a drain. The profile is flat; OpenSSL 3.0's key decoder is a quarter | [later](handshakes.md) |
| Handshakes as `SCHED_IDLE` | 27, but 243 attempts were vetoed and the drain took 22 s | no |
| Handshakes at nice 5, with 6 ms slices for them and for pages | 43, 31, 26 against 50, 45, 41, alternating | the priority |
| The same without the slices, small rack | 23, 27, against 33 at nice 0 | yes |
| A 2 ms slice for the loop, so that it preempts all other threads | 30 against 23 | no |
| **Introduce one peer host at a time, during pre-copy** | Small rack: 16 to 29 in seven runs, median 22, against 23 to 38 in six, median 26. See below | yes |
| And wait between introductions for one or three times the last one's duration | 20, 19 and 19, 17, against 18, 16 | no |
| Background threads at nice 10; an interval of 16 times the wait for a core in place of 10. Small rack on a faster link | 28, 30; 39, 27; against 48, 35. At nice 15, attempts aborted on a contended machine | 15 times; nice 10 [starved a copy](page-transfer.md#beside-busy-cores) |

An introduction waits for the last one's reply, so the pace follows the load with no constant to tune. It costs a drain nothing, because the
link copies the next VMs meanwhile. It matters most where all hosts share one scheduler group, as in a container with a CPU limit:
there the small rack went from between 77 and 175 ms to 19. A lower priority alone had made that case worse, by starving the handshakes.

## Cut storms

| option, on `backend-storm` | stall p99 | drain, s | kept |
| --- | --- | --- | --- |
| none | 16 to 40 | 0.15 | |
| All page threads as `SCHED_IDLE` | 7, 14, 11, 18 | 0.15 | no |
| All but the first | 28, 23, 16, 22 | 0.15 | no: it [slows a copy](page-transfer.md) beside other work fivefold |
| Attempts 1 ms apart | 8.5, 15, 15 | 0.16 | no |
| **Attempts 5 ms apart** | 5.9, 6.0, 6.2 | 0.33 | yes |
| Attempts 10 or 15 ms apart | 3.9 to 7.6 | 0.55 and 0.8 | no |

The interval limits a host to 200 migrations a second, which binds only for VMs of a few MiB.

## Locks

A background thread posted to the host loop under a mutex, and woke the loop while it held it. A loop that then took its core would wait
for a thread that no longer had one. Posting is now lock-free. I suspected this of causing 500 ms stalls in one scheduler group, but the
handshakes were the cause, and no gain of its own was measured.

## A loop that stayed in `SCHED_BATCH`

A loop with a long interval [gave up its short slice, and took `SCHED_BATCH`](batching.md#when-cores-are-short). Beside other busy programs it then waited for the 4 ms tick at each wake-up, which kept its interval long.
Beside compilers, the example backend's longest request had a median of 18.7 ms in one run, against 3.4 and 4.4 with a loop that was never suspended.

The loop now gives up only the slice. That form was measured where suspension is meant to help: `rack-drain` with 35 hosts and guests of 6 MiB, which saturates 12 cores of a Xeon. Three alternating runs, in ms:

| | stall p50 | stall p99 | blackout p99 | the warm-up's p50, which shows the machine's drift |
| --- | --- | --- | --- | --- |
| 0.6.0, the only one with link-time optimization | 8.0, 7.7, 8.0 | 15, 18, 16 | 9.3, 10.6, 10.5 | 0.94, 0.71, 0.61 |
| `SCHED_BATCH` | 9.3, 8.5, 7.0 | 17, 20, 17 | 10.8, 10.9, 8.0 | 1.02, 0.55, 0.70 |
| **Only the normal slice** | 8.6, 8.4, 5.8 | 19, 17, 15 | 10.6, 10.6, 6.7 | 0.75, 0.81, 0.50 |

## What remains

In `quarter-rack` and the storm, a scheduler trace showed the waits above 0.6 ms: half behind another host loop while 11 to 13 cores were
idle, and a third on an idle virtual core that the outer host was slow to run. Neither is ours to decide, short of
[pinning](batching.md#tried-and-not-kept).
