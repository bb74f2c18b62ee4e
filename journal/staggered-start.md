# When the hosts of a drain start

## Problem

I traced every flush of every host in `rack-drain`, and the longest operation that each host saw in each 20 ms. Forty sources with like VMs
start together and copy at one rate, so they cut together: 1,018 of 1,120 cuts fell in the same 100 ms of each 250. Each cut wakes some twenty
peer hosts at once, and has a PREPARE before it and a directory write after it. So each stall was measured at the worst time.

| on 26 cores, by 25 ms of the 250 | cuts | mean wait for a core, ms | a host's longest operation, ms: p50, p99 |
| --- | --- | --- | --- |
| between the bursts | 0 | 0.21 to 0.24 | 12, 16 to 18 |
| in a burst | 189 to 326 | 0.41 to 0.48 | 13 to 14, 20 to 24 |

On separate machines the same burst reaches the backends and the directory.

## Options

| option | result | kept |
| --- | --- | --- |
| **The planner gives the sources start delays that are spread over the copy of one VM** | 82 to 158 cuts in each 25 ms, and the same latencies in all ten. The drain takes 0.2 s longer | yes |
| A random delay on each host | Not built. A lone source would wait too, and forty draws leave clusters | no |
| Delay each cut and not the start, so that no link idles | Not built. A guest that dirties memory quickly would be copied again meanwhile | no |
| A spread of several VMs' time, to thin out the handshakes too | Not built. It buys them with drain time, and [pauses](handshakes.md#pauses-between-introductions) do it for nothing | no |

The spread is at most 3% of a source's copy time, and 50 ms for each source. An earlier version ignores the delay, and starts at once.

## What it gains alone

Less than I expected, once [the introductions paused](handshakes.md#pauses-between-introductions) and [the interval was steadier](batching.md#when-cores-are-short).
Three alternating runs on a quiet Zen 3, with every other change on:

| | together | staggered |
| --- | --- | --- |
| stall p99, ms | 17.2, 14.8, 15.2 | 14.3, 15.5, 15.2 |
| worst stall | 24, 20, 21 | 18, 18, 17 |
| blackout p99 | 5.9, 5.9, 5.5 | 5.0, 5.2, 4.6 |
| longest operation | 52, 38, 41 | 49, 36, 37 |
| drain, s | 10.2 | 10.4 |
