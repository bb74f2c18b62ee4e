# The blackout

## Problem

`single-vm` had a blackout of 0.9 to 2.2 ms, where a guest that dirties little has 0.3. A trace of every message, wake-up and round
showed two kinds of cut.

| cut | time | where it went |
| --- | --- | --- |
| A pause, one more round, and a FINAL of 0.4 KiB | 0.87 ms | 0.49 for 57 pages through both urgent page threads, and 0.38 for FINAL, READY and RELEASE, mostly wake-ups |
| A FINAL of 18 pages | 1.5 ms | 0.24 to encode it and 0.6 to receive it, into buffers that had never been touched. One send that woke a core took 0.44 |

The guest dirties a page every 16 µs. A round on the page threads has four wake-ups and takes 0.5 to 1 ms, so it leaves 30 to 60 pages.
