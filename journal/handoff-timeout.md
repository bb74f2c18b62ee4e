# The handoff's timeout

## Problem

Each side of a handoff waited 50 ms, or two round trips, before it asked the directory. In `fabric-faults` that was most of the longest healthy
operation, 73 ms, on a path whose round trip is 0.2 ms.

The two sides risk different things. A destination that times out early only spends two writes to the directory. A source that does so aborts, and repeats the whole copy.

## Rule

A side times out once the other has been **silent** for the link's failure timeout: the retransmission timeout (round trip, plus 10 ms or four deviations) plus the
largest recent round trip. While the other is heard from, it waits up to four of those, and never longer than 100 ms or two round trips.

- The source adds FINAL's size over the measured page rate, since a destination says nothing until FINAL has arrived.
- It adds 50 ms for each earlier handoff of the VM that timed out, so a destination that always needs long for a VM is not retried for ever.
- It adds a tenth of the time since the copy began, up to 50 ms, since [an abort repeats that copy](bugs/bug-frozen-destination-loses-copy.md).
- Both sides take a sample of the round trip with each round of pre-copy. The two hosts may share no channel.

## Options

`handoff_timeout_test` makes 100 simulated migrations over each of five paths: a round trip of 40 ms, jitter of 5 and of 40 ms, 5% loss, and 16 Mbit/s.

| option | result | kept |
| --- | --- | --- |
| Silence for the failure timeout | With 5% loss and a round trip of 4 ms, the 52nd migration aborted: FINAL has only two tries in 18 ms | |
| **And the sealed source pings four times in each timeout** | No abort on any path. A dead host is given up after 10 to 15 ms | yes |
| Full timeouts for any VM whose last attempt aborted, which its epoch shows | Not built. One dead destination aborts many copies, and a second fault would find them all slow | no |

## Result

On a fresh machine, `fabric-faults` on a 10 Gbit/s uplink had a longest healthy operation of 20.8 and 29.9 ms, and 46.5 in a run from which the outer host withheld 29 s.
The interrupted handoffs had blackouts of 19 to 24 ms in the first two.

**The cost** is that a destination which is frozen for over about 15 ms at the cut loses an attempt whose copy was short. Before the copy's time counted, that held for every attempt. On a machine with a load average of 120, none of 960 migrations aborted.
With 15 s withheld, one of `backend-storm` did, and 250 of a `rack-drain` with 411 s withheld. Their reasons were not recorded.

A partition in one direction only, which leaves one side heard from, still costs about 45 ms.

## One deadline from FINAL's size

Three further rules had grown for slow paths: a deadline for oversized FINALs that progress renewed, a doubling after timeouts, and a count of handoffs whose probes found a queue, which expired after 20 s.
Each tried to learn from a timeout whether the path was slow, lossy or frozen. A VM never moved if its FINAL needed over 1.2 s, or if its attempts were far apart.

Now the source waits at least a round trip and twice FINAL's size over the path's rate. The rate is 16 MiB/s unless it is measured to be lower. If FINAL will be oversized, or an earlier handoff timed out, the source first sends two states
that are padded to FINAL's size, unpaced as FINAL is, while the guest runs. The faster one counts, so a single loss or freeze extends nothing, and no measurement outlives its attempt. That rate also bounds the guest's pages in FINAL.

| a FINAL of 100 KB, simulated | before | now |
| --- | --- | --- |
| 3 Mbit/s | Moves after two to five aborts, or never if they are 20 s apart | Moves after one |
| 0.4 Mbit/s | Never moves | Moves after one |
| A repaired link, and then a frozen destination | Sealed for over 500 ms | Under 150 ms |

**The cost** is up to 2 MiB for each attempt of a VM that has had a timeout. A destination that dies during an oversized FINAL is given up only at its deadline. A FINAL that needs over 200 ms still holds sends that long.
