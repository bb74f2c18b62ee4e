# The first working version

Commit `7503a094b6bfd7fd677d80403c2ac494c9f42655` (tag `baseline`) is the first that finished `rack-drain` on real processes. Its first
run, on a machine at a load average of 80, had 1,600 migrations in flight, no violation, no failed operation and 50 MiB of overhead. It
drained in 30.5 s, with a blackout p99 of 91 ms and a longest operation of 409 ms.

Two things differ besides the product. Its latency recorder overstates the stall, because batched acknowledgments carried an old
maximum into the window; its blackout and peer latency are right. And it has no [prefault](first-touch.md), so its `rack-drain` pays
for cold memory. Part of the gain below is therefore the benchmark's.

Three runs each, alternating with `9e08c28`, on an otherwise idle 32-core virtual machine. Times are in ms. No run had a violation or a
failed operation.

| | | baseline | `9e08c28` |
| --- | --- | --- | --- |
| `quarter-rack` | stall p50 (baseline overstated) | 4.5, 4.7, 4.3 | 2.3, 2.3, 2.3 |
| | stall p99 (baseline overstated) | 7.5, 6.8, 6.6 | 5.8, 6.2, 5.3 |
| | blackout p99 | 1.8, 2.2, 1.7 | 1.2, 1.4, 1.7 |
| | peer latency p99 | 4.4, 4.5, 4.3 | 2.3, 2.3, 2.4 |
| | longest operation | 9.3, 12.4, 9.4 | 8.1, 7.3, 7.1 |
| | CPU per operation, µs | 12.0, 12.2, 12.1 | 16.9, 16.9, 16.9 |
| | drain, s | 10.1, 10.0, 10.0 | 10.1, 10.1, 10.1 |
| `rack-drain` | stall p50 (baseline overstated) | 23, 51, 50 | 17, 17, 19 |
| | stall p99 (baseline overstated) | 76, 227, 211 | 39, 39, 37 |
| | blackout p99 | 20, 77, 67 | 10, 13, 12 |
| | peer latency p99 | 26, 37, 42 | 20, 21, 21 |
| | longest operation | 115, 283, 263 | 82, 85, 90 |
| | CPU per operation, µs | 10.2, 10.1, 10.0 | 10.1, 10.3, 10.2 |
| | drain, s | 10.5, 15.9, 18.1 | 10.3, 10.3, 10.3 |
| | aborted attempts | 0, 10, 11 | 0, 0, 0 |

`quarter-rack` pays for its halved latency with 40% more CPU time per operation: a host that has a core to itself now
[batches](batching.md) less. The baseline's first `rack-drain` is much better than its other two, perhaps because it found warm memory.

The machine matters. On another instance of the same size, whose virtual CPUs waited 88 s for the outer host during the two scenarios, an
intermediate commit had a `rack-drain` noise floor of 20 ms, where these runs have 8.5.

## After the scheduling work

`quarter-rack` again, in two series of three alternating runs. The outer host withheld CPU time during the second, most in its first runs.

| | baseline | `727c9c9` | baseline | `a02619a` |
| --- | --- | --- | --- | --- |
| stall p50 (baseline overstated) | 4.8, 4.4, 4.4 | 1.7, 1.8, 1.7 | 11, 7.0, 5.0 | 4.6, 2.4, 2.1 |
| stall p99 (baseline overstated) | 7.4, 6.7, 7.4 | 4.8, 5.0, 5.6 | 33, 13, 9.4 | 7.4, 5.6, 5.8 |
| blackout p99 | 1.8, 2.0, 2.0 | 1.2, 1.4, 1.2 | 7.6, 4.3, 2.8 | 3.5, 2.1, 1.7 |
| peer latency p99 | 4.8, 4.4, 4.3 | 1.7, 1.7, 1.6 | 12, 7.8, 4.9 | 5.0, 2.6, 2.0 |
| longest operation | 12, 11, 11 | 7.3, 7.0, 6.9 | 44, 16, 13 | 16, 11, 12 |
| CPU per operation, µs | 12.3, 12.1, 12.2 | 17.7, 17.9, 17.6 | 12.5, 12.4, 12.3 | 17.5, 18.0, 17.9 |

## Version 0.2.0

Three alternating runs each. The outer host withheld CPU time during the baseline's third run and the candidate's first.

| `quarter-rack` | baseline | `2cdc2a7` |
| --- | --- | --- |
| stall p50 (baseline overstated) | 5.1, 4.8, 6.8 | 22, 1.6, 2.0 |
| stall p99 (baseline overstated) | 8.8, 8.8, 30 | 46, 3.1, 4.3 |
| blackout p99 | 1.8, 2.7, 8.7 | 16, 0.9, 2.1 |
| peer latency p99 | 4.9, 4.8, 16 | 25, 1.6, 2.0 |
| longest operation | 10, 15, 38 | 56, 9, 9 |
| CPU per operation, µs | 12.5, 12.2, 13.6 | 8.3, 17.6, 18.5 |

A quieter series alternated with `c93edcc`, which is before the work on the [blackout](blackout.md), the [handshakes](handshakes.md)
and the [cost per operation](catch-up.md). Only the longest operations of the rack and the storm differ by about as much as their ranges,
so that work did not measurably shorten the racks' stalls.

| | `c93edcc` | `2cdc2a7` |
| --- | --- | --- |
| `quarter-rack`, stall p99 | 19, 4.3, 5.0 | 4.4, 2.7, 4.9 |
| `rack-drain`, stall p99 | 33, 29, 22 | 27, 30, 26 |
| `rack-drain`, longest operation | 60, 66, 60 | 47, 65, 46 |
| `backend-storm`, bystander p99 over its baseline | 1.28, 1.17, 1.31 | 1.24, 1.39, 1.26 |
| `backend-storm`, longest bystander | 4.5, 4.5, 5.4 | 3.2, 3.3, 2.7 |

On the Zen 5, `single-vm` with TLS had blackouts of 2.7, 1.7 and 1.1 ms before and 0.33, 0.28 and 0.30 after, but copied at 8.3, 8.6 and 9.8 GiB/s
before and 7.8, 8.0 and 7.1 after. The page threads' yields are not the cause (9.2 with them and 8.9 without, medians of four), and no other was looked for.

## Version 0.3.0

Two series alternated with 0.2.0 on a Zen 3. In the first, the outer host withheld 87 to 325 CPU seconds in each run of the whole set, and in the second at most 8.

| ms | 0.2.0, busy | 0.3.0, busy | 0.2.0, quiet | 0.3.0, quiet |
| --- | --- | --- | --- | --- |
| `quarter-rack`, stall p99 | 6.8, 7.6, 5.6 | 7.8, 5.7, 4.9 | 3.7, 2.9, 3.2, 3.3 | 3.5, 2.4, 2.0, 2.3 |
| `rack-drain`, stall p99 | 211, 76, 65 | 89, 32, 18 | 18.4, 18.9, 19.2, 19.6 | 14.4, 14.7, 14.8, 15.7 |
| `rack-drain`, blackout p99 | 49, 19, 18 | 26, 10, 7.1 | 5.9, 6.7, 7.1, 6.5 | 5.0, 5.0, 4.8, 5.9 |
| `rack-drain`, longest operation | 305, 143, 115 | 178, 78, 42 | 36, 51, 45, 39 | 29, 27, 34, 34 |
| `rack-drain`, noise floor | 16, 10, 8.4 | 14, 10, 9.3 | 5.3, 6.1, 6.2, 7.0 | 8.2, 7.4, 7.6, 8.5 |
| `backend-storm`, bystander p99 | 4.7, 3.0, 2.7 | 2.4, 1.3, 0.96 | 1.26, 1.36, 1.33, 1.26 | 0.81, 0.75, 0.76, 0.81 |
| `backend-storm`, stall p99 | 13, 10, 8.6 | 12, 5.5, 4.7 | 2.8, 4.1, 4.6, 3.6 | 3.2, 5.5, 4.8, 7.5 |

On a quiet machine 0.2.0 already met the rack's target, so its earlier 27 ms was partly the machine's. Three things are worse on a quiet
machine: the rack's noise floor, by a quarter; its drain, by 0.2 s; and the storm's stall, which was not traced.

## Version 0.4.0 against 0.3.0

Four alternating runs on a quiet Zen 3, in ms. The main difference is [a core for each loop](loop-cores.md).

| figure | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `quarter-rack` stall p99 | 2.3, 2.0, 2.2, 4.5 | 1.5, 1.6, 2.1, 2.9 |
| `quarter-rack` blackout p99 | 0.90, 0.93, 0.93, 1.02 | 0.67, 0.60, 0.67, 0.75 |
| `backend-storm` ratio | 1.30, 1.29, 1.15, 1.24 | 1.29, 1.05, 1.08, 1.27 |
| `backend-storm` stall p99 | 6.6, 3.2, 4.5, 5.1 | 4.0, 2.5, 3.0, 2.7 |
| `backend-storm-50000` stall p99 | 5.6, 7.4, 7.4, 5.4 | 2.4, 2.1, 3.2, 4.1 |
| `rack-drain` stall p50 | 9.2, 9.4, 10.2, 9.5 | 10.0, 9.6, 10.3, 10.2 |
| `rack-drain` stall p99 | 14.9, 15.1, 28.3, 15.5 | 15.7, 16.5, 16.9, 15.9 |

`rack-drain` reserves no cores, and is about 6% worse. The pings of [the congestion window](congestion.md) are the suspect; that was not traced.
