# Pages that a peer on the same host maps directly

## Problem

A backend on the guest's own host writes into granted pages with plain stores, which no dirty log sees. In `heavy-precopy` each guest
has 28 MiB mapped in this way, and any of it may have changed since it was copied.

## Options

1. **`fence-at-prepare`.** When the first round has been sent, the mappings fall back to streams and their pages become dirty. They
   are sent once more while the guest runs, and later writes are logged. The peer pays for a stream until the cut, which it would
   pay after the cut anyway.
2. `resend-at-cut`. The peer keeps its stores until the pause, and every mapped page is sent during the blackout: 23 ms for 28 MiB at
   10 Gbit/s.
3. `hash-at-cut`. The peer keeps its stores until the pause. When the attempt would otherwise pause, it first sends each mapped page
   once more and records its XXH3 hash. At the pause it hashes them again, and resends those that differ.

A hash must cover exactly the bytes that were sent, while the peer goes on storing to them. Hashing a page before and after a page
thread reads it is not enough, since it may change and change back. So the host's loop copies these pages into the state, 2 MiB to a
round. Any other copy of a page discards its hash, for the same reason.

The simulated hypervisor counts a page as mapped from its first direct store in the attempt. A real one knows only which pages are
mapped, so it would hash or resend more of them, under all three options.

## Figures

`tools/compare_options.py --comparisons direct-mappings`: `heavy-precopy` reduced to four 256 MiB guests and two backends, with Zipf 1
and threefold bursts. Seeds 1, 2 and 3; times in ms.

| | option | blackout p50 | blackout max | stall max | seconds |
| --- | --- | --- | --- | --- | --- |
| simulator | **fence-at-prepare** | 0.15, 0.15, 0.15 | 0.38, 0.43, 0.15 | 0.75, 0.75, 0.75 | 1.1, 1.2, 1.4 |
| | resend-at-cut | 3.8, 5.4, 5.0 | 7.7, 8.4, 8.2 | 6.5, 0.75, 4.5 | 1.3, 1.2, 1.3 |
| | hash-at-cut | 0.15, 0.36, 0.15 | 0.41, 0.47, 0.48 | 0.75, 0.75, 1.1 | 1.1, 1.2, 1.3 |
| processes, on 8 cores each | **fence-at-prepare** | 0.31, 0.49, 0.33 | 0.47, 1.4, 0.76 | 3.9, 4.2, 4.7 | 1.4, 1.0, 1.5 |
| | resend-at-cut | 3.2, 2.8, 2.7 | 4.7, 6.8, 6.8 | 4.5, 2.2, 2.6 | 0.8, 1.0, 1.0 |
| | hash-at-cut | 2.8, 3.1, 2.2 | 5.2, 5.1, 2.5 | 7.5, 6.0, 6.5 | 1.1, 0.8, 1.0 |

No run had a violation. In the simulator, which charges no CPU time, hashing is nearly as good as fencing. On processes its blackout
is that of resending, and it has the worst stall, because the loop hashes where page threads would send. Resending stalls peers less
than it pauses the guest, because the source still serves them.

Two other sets on processes had the same winner. Their blackout p50, in the table's order, was 0.7 to 1.1, 3.3 to 4.6 and 3.2 to 4.1,
and in the worse set 1.3 to 2.5, 4.7 to 7.1 and 3.7 to 5.4. In that set all three had a stall max of 8 to 19.

An earlier set without hashing, with four runs at once on a machine that lost up to 4 cores to its outer host, had the same order (blackout p50 of 3.5 to
12 against 17 to 25), but five of its six runs exceeded the 200 ms bound.

## Choice

`fence-at-prepare`. Its blackout does not grow with the mapped memory. Its cost is that the peer's writes go through the host's loop
earlier, as a bulk stream ([batching](batching.md)).
