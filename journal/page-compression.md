# Compressing pages

## Problem

A rack's uplink sets a drain's time, and each non-zero page crossed it whole. The workload's random bytes hid that: real programs' memory shrinks 2.5 times, and QEMU with zstd moved it
at 2.06 times a raw link of 2.5 Gbit/s. The same QEMU fell to 0.57 at 10 Gbit/s, where its cores were the limit. So no fixed codec is right.

## Options

| option | verdict |
| --- | --- |
| Compress in the page thread, as the frame is built | Not built. A batch of 2 ms takes zstd 9 ms, which the link would wait for, and which the rate controller would take for a full window |
| Issue each batch a fixed time before it leaves | Not built. Each change of the rate would apply that much later, to a controller whose target delay is 0.1 ms |
| **Take up to 24 batches ahead, compress them on idle cores, and send a raw one if none is ready** | Chosen. The scheduler paces a ready batch by its exact size, so rate control is unchanged |

With cores that compress `c` bytes a second by a ratio `r`, a link carries its own rate plus `c (1 - 1/r)`, up to `r` times its rate. On the reference corpus, in batches of 256 KiB:

The thresholds and the highest level [have since changed](#yields-the-loops-core-and-the-levels).

| codec | ratio | CPU s/GiB to compress | GiB saved for each CPU second | used |
| --- | --- | --- | --- | --- |
| lz4 | 1.86 | 3.2 | 0.144 | While under a third of the batches ahead are ready, with [an acceleration of 4](#levels) |
| zstd -1 | 2.2 | 5.1 | 0.107 | No: it saves no more for each second than level 1 |
| zstd 1 | 2.55 | 5.8 | 0.105 | Otherwise |
| zstd 3 | 2.7 | 10.1 | 0.062 | While two thirds of the full depth are ready |

The queue's fill replaces a model of rates: it mixes the levels by itself. In the simulator, with four idle cores, the result is within 5% of zstd's ratio at 1 Gbit/s, and within 10% of that formula at 10 (`compression_test.cc`).

- **Idle cores.** The threads run under `SCHED_IDLE`, so any compression may never end. Nothing waits for one: at the end of a round the unfinished batches leave raw. The threads take no lock of the host loop's,
  and hold a guest's memory only while they copy from it. A native guest's pages are write-protected first, on a thread of normal priority.
- **Random bytes.** The codecs take 1 to 2 CPU s/GiB to give up, which is the whole cost of a raw copy. So a thread first counts equal bytes in 64 of each page, and each batch that does not shrink makes the pipeline one batch shorter. At its least depth, only one batch in up to 16 is tried.
- **A destination that is short of memory** answers that it needs the batch raw. Refusing it would fail an attempt that 0.6.0 completes.

## Result

An idle machine with 32 AMD EPYC cores, TLS and default settings, in three runs each, alternating with 0.6.0. The other hosts of the machine's provider were busy during some of the second and third runs.
The "reference" corpus has 1.4 GiB of PostgreSQL, Redis, a JVM and files, and is the one that QEMU was measured with, on another machine. The "own" corpus is that of `tools/make_memory_corpus.py`, and nothing was tuned to it.

One guest of 2 GiB, on one link of `tools/fabric.py` with four cores a side:

| link and memory | seconds | wire over guest bytes | CPU s/GiB | the raw link's time over the median | QEMU's best |
| --- | --- | --- | --- | --- | --- |
| 2.5 Gbit/s, reference | 3.88, 3.85, 3.85 | 0.40 to 0.41 | 5.8 to 6.3 | 1.78 | 2.06 |
| The same, native | 3.96, 3.99, 3.83 | 0.40 to 0.41 | 6.1 to 6.9 | 1.74 | |
| The same, own corpus | 3.73, 3.56, 3.85 | 0.39 to 0.40 | 6.2 to 7.2 | 1.84 | |
| 10 Gbit/s, reference | 1.69, 1.89, 1.61 | 0.67 to 0.79 | 3.8 to 4.4 | 1.02 | 0.87 |
| 10 Gbit/s, random | 2.32, 2.32, 2.26 | 1.00 | 3.2 to 3.3 | 0.74 | 0.87 |
| The same in 0.6.0 | 2.50, 2.34, 2.45 | 1.00 | 2.9, 3.7, 3.0 | 0.70 | |

`fabric-rack` with 16 guests a host, and about three cores for each host:

| uplink and memory | seconds | wire over guest bytes | CPU s/GiB | stall p99, ms |
| --- | --- | --- | --- | --- |
| 5 Gbit/s, random, 0.6.0 | 16.5, 16.7, 17.5 | 1.00 | 12.9, 12.7, 14.1 | 2.2, 2.9, 10.1 |
| 5 Gbit/s, random | 16.6, 16.9, 18.8 | 1.00 | 13.2, 13.9, 15.0 | 2.9, 6.1, 15.3 |
| 5 Gbit/s, reference | 7.9, 8.1, 7.9 | 0.44 | 10.4, 10.7, 9.8 | 6.4, 7.9, 3.2 |
| 10 Gbit/s, random | 9.1, 11.0, 8.7 | 1.00 | 8.1, 10.3, 7.9 | 3.5, 72, 3.2 |
| 10 Gbit/s, reference | 5.1, 6.5, 5.0 | 0.51 to 0.58 | 8.3, 10.0, 8.1 | 2.8, 53, 6.2 |

| aim | measured | |
| --- | --- | --- |
| The rack 2.2 and 1.8 times as fast as with random bytes | 2.13 and 1.78 | missed |
| Its stall's p99 within 5 ms | 2 runs of 6 | missed |
| At most 10% slower than QEMU at 2.5 Gbit/s; 1.3 times as fast at 10 | 16% slower; 1.17 times | missed |
| Random bytes cost at most 3% more time and 10% more CPU | Medians: time +1% on the rack and -5% on one link; CPU +8% and +9%. The commit has other changes too | met, within a wide noise |

What stands in the way:

- **The link is not full.** At 2.5 Gbit/s the ratio is the codec's, but the wire bytes use 72% of the link over the drain, as random bytes use 74% at 10. Pacing leaves about 15%, and a drain of an empty guest takes 0.3 s. QEMU fills the queue.
- **Cores.** Through 5 Gbit/s the rack sends 0.44 of its bytes, where zstd alone would send 0.40. Each VM also starts with an empty pipeline; keeping the depth from one attempt to the next is untried.
- **No link limit.** `single-vm` on loopback takes the same time with the corpus (0.29 to 0.41 s against 0.29 to 0.38), and 2.6 to 3.1 CPU s/GiB against 1.9 to 2.2. The idle cores work for no gain there.
- Hosts on one machine are in separate scheduler groups, and `SCHED_IDLE` yields only within its own. I have not traced whether that causes the longer stalls.

## Levels

One core of a Xeon, on a sample of each corpus in batches of 512 KiB. The time includes the copy.

| setting | wire over guest bytes: reference, own | CPU s/GiB to compress, to decompress | GiB saved for each CPU second |
| --- | --- | --- | --- |
| lz4 | 0.501, 0.493 | 3.1, 0.5 | 0.162 |
| **lz4 with an acceleration of 4** | 0.533, 0.527 | 2.6, 0.5 | 0.182 |
| 16 | 0.642, 0.618 | 1.9, 0.5 | 0.184 |
| zstd -5 | 0.502, 0.484 | 3.2, 1.0 | 0.156 |
| **zstd 1** | 0.380, 0.345 | 4.8, 1.5 | 0.129 |
| The best of 15 other match lengths, table sizes and step sizes, at that cost | 0.376, 0.341 | 4.9, 1.5 | 0.127 |
| zstd 2 | 0.368, 0.323 | 6.0, 1.5 | 0.106 |
| **zstd 3** | 0.358, 0.312 | 8.4, 1.5 | 0.076 |
| zstd 5; 9 | 0.349, 0.303; 0.341, 0.294 | 15.5; 25.4 | 0.042; 0.026 |

Each change by itself, in the simulator: `fabric-rack` with 16 guests of 128 MiB a host, and four idle cores. Each cell is seconds / wire over guest bytes.

| | an uplink of 5 Gbit/s | 10 | 5, with 40 guests of 8 MiB |
| --- | --- | --- | --- |
| Without zstd 3 | 5.93 / 0.403 | 3.36 / 0.442 | 1.24 / 0.513 |
| **With it** | 5.67 / 0.388 | 3.43 / 0.450 | 1.31 / 0.518 |
| And each attempt starts at the full depth | 5.77 / 0.388 | 3.36 / 0.442 | 1.38 / 0.554 |

- Level 3 gains 4% where cores are left over, and nothing where they are not. It costs a third more CPU time at 1 Gbit/s (11.4 s/GiB against 8.5 on real processes, for 0.370 against 0.407 of the bytes).
- I expected a pipeline that keeps its depth between attempts to help. It does not: an empty queue looks like a shortage of cores, so its first batches all get lz4. Five other thresholds and rates of growth were within the noise.
- A guest of 8 MiB sends its first batches raw. Compressing them while it waits for the link would gain up to a fifth there, and under 1% at 128 MiB. That is not built.

## When no link is the limit

On loopback, compression took half as much CPU time again and saved no time. The egress scheduler already says when its window is full without a queue in the network. That alone is not enough: a lossy path and a destination's
own cap look the same, and there compression pays most. So it stops only if the copy also runs at over 1.5 GB/s, which no link of 10 Gbit/s reaches.

**That mostly fails.** I had judged it from one busy run, which waited for the destination 93% of the time. Usually the rate controller paces even loopback, and the scheduler then names the path. On an idle machine, 2 GiB took 2.3 to 2.7 CPU s/GiB with the rule
and 2.5 to 2.6 without. A cutoff by rate alone would work, but would give up a gain of a fifth or more on links of 40 and 100 Gbit/s. The page threads' own busy time would be the right signal; it is not measured.

## The roofline, and QEMU

In a profile at 10 Gbit/s, the codec is 83% of the compression threads' time, and the copy that it needs 3%. The page threads' time is TCP, the cipher and OpenSSL's copies, [as for raw pages](page-transfer.md#the-roofline-and-the-gap-to-it).
With a memory reserve, the destination's page faults do not show. So no copy is left whose removal would matter.

On the Xeon, sending takes about 1 CPU s for each GiB on the wire, and TCP carries 96% of a link. With four cores, zstd 1 can then just fill 2.5 Gbit/s, which gives 2.5 times the raw link. At 10 Gbit/s the 2.9 cores that are left save 0.53 GiB/s with lz4, which gives 1.4 times.
A drain's fixed time is 30 ms before the first attempt; a guest of 8 MiB drains in 65 ms. So the 0.3 s above was not fixed time.

An idle machine with 32 EPYC cores, the own corpus, TLS, and no LTO, in three alternating runs. QEMU 10.0.2 ran through `tools/qemu_baseline.py` on the same network and cores, with 4 channels and zstd 1 at 2.5 Gbit/s, and 2 raw channels at 10; no other setting was tried.
All of it precedes the commit "Keep the page rate growing on hosts that pause, and links fuller".

| seconds | two levels | three levels | the same, native | QEMU |
| --- | --- | --- | --- | --- |
| One link of 2.5 Gbit/s; the raw link takes 6.87 | 3.87, 3.58, 3.56 | 3.60, 3.54, 3.65 | 3.92, 3.50, 3.68 | 2.78, 2.73, 2.87 |
| 10 Gbit/s; 1.72 | 1.59, 1.64, 1.68 | 1.63, 1.61, 1.72 | 1.76, 1.78, 1.77 | 3.24, 3.20, 3.70 |
| The same with random bytes | | 2.28, 2.38, 2.41 | | |
| The rack through 5 Gbit/s | 7.58, 7.42, 7.62 | 7.46, 7.35, 7.33 | | |
| The same with random bytes | | 16.4, 16.5, 16.7 | | |

The rack is 2.25 times as fast as with random bytes, with a stall's p99 of 3.0 to 4.1 ms. The third level gains 3% there and nothing on one link, for 14 to 16% more CPU time.
At 2.5 Gbit/s QEMU is 1.3 times as fast: it sends 0.353 of the bytes against 0.38, and uses 87% of the link against 73%.

## Beside QEMU again

Commit c4d6bd8b and 0.6.0 with LTO, alternating on an idle machine with 32 EPYC cores. The own corpus, TLS and three runs. QEMU now also ran with 4 raw channels at 10 Gbit/s, which beat the 2 of the table above by far.

| | seconds | wire over guest bytes | link use | CPU s/GiB |
| --- | --- | --- | --- | --- |
| One link of 2.5 Gbit/s, random, 0.6.0 | 8.11, 8.07, 8.11 | 1.00 | 0.85 | 2.7, 3.3, 3.0 |
| Random | 7.56, 7.67, 7.60 | 1.00 | 0.91 | 2.7, 3.4, 3.1 |
| Corpus | 3.19, 3.19, 3.11 | 0.38 | 0.83 | 6.0, 5.8, 5.7 |
| QEMU, 4 channels and zstd 1 | 2.72, 2.76, 2.65 | 0.357 | 0.90 | |
| 10 Gbit/s, random, 0.6.0 | 2.31, 2.39, 2.46 | 1.00 | 0.72 | 2.5, 3.0, 2.7 |
| Random | 2.17, 2.25, 2.21 | 1.00 | 0.78 | 2.6, 2.9, 2.8 |
| Corpus | 1.63, 1.56, 1.62 | 0.71 | 0.76 | 3.6, 3.4, 3.6 |
| QEMU, 2 and 4 raw channels | 3.97, 4.13, 3.74; 2.41, 2.43, 2.20 | 1.00 | | |
| The rack through 5 Gbit/s, random, 0.6.0 | 16.8, 16.8, 16.4 | 1.00 | 0.82 | 11.8, 13.5, 12.6 |
| Random | 15.9, 15.9, 16.0 | 1.00 | 0.86 | 11.0, 12.2, 12.1 |
| Corpus | 7.48, 7.44, 7.29 | 0.44 | 0.81 | 10.6, 11.1, 10.4 |
| Through 10 Gbit/s, random, 0.6.0 | 8.62, 8.64, 8.78 | 1.00 | 0.80 | 7.5, 8.3, 8.1 |
| Random | 7.96, 8.06, 8.08 | 1.00 | 0.85 | 6.8, 7.4, 7.0 |
| Corpus | 4.69, 4.83, 4.73 | 0.53 | 0.77 | 7.9, 8.4, 7.7 |

So random bytes are 5 to 8% faster than in 0.6.0, for at most 4% more CPU time. The corpus is 1.49 times as fast as QEMU at 10 Gbit/s, and 17% slower at 2.5. The racks gain 2.14 and 1.70 times, against aims of 2.2 and 1.8.

Compressed pages use 5 to 8 points less of the link than random ones, and I expected to close the gap by [filling it](page-pacing.md#decreases-that-compound). That gained 1 or 2 points and no time, since the share of
raw batches rose as much. So the cores are the limit too: at 2.5 Gbit/s the pages leave at 0.38 to 0.39 of their size, where zstd 1 alone gives 0.35. Whether the compression threads could use the core that is reserved for the loop was not tried.

## Yields, the loop's core and the levels

At 2.5 Gbit/s, TCP carries 0.956 of the link and zstd 1 leaves 0.35 of the bytes, so the limit for 2 GiB is 2.52 s. Of the 3.19 s above, the ratio cost 0.22 s and the idle link 0.45.
A trace of each batch showed a start of 20 ms before the first attempt, 20 ms of raw batches, and a tail of 3 ms. In a profile the codecs were over 90% of the compression threads' time, so no copy or hash mattered. There were three causes:

1. **A yield passed the core to a compression thread.** Page threads yield between steps, and a polling loop does too. Linux 7.3 may then run a `SCHED_IDLE` thread until the next tick. In one copy, 115 yields of page threads took over 0.5 ms, with a mean of 3.4.
   The late frames then left above the paced rate, and the controller saw a queue. Now no thread yields while its process has a runnable compression. A compression thread that yields every 0.2 ms also fixed a microbenchmark, but one call of lz4 takes over 1 ms.
2. **The loop's core was three quarters idle**, and closed to compression. One more thread now runs there, and only there.
3. **Short of cores, the levels oscillated.** With three cores, 20 to 30% of the bytes got lz4 while 15 to 20% got zstd 3. A CPU second per GiB saves 0.15 of the bytes between lz4 and zstd 1, 0.04 from there to zstd 2, and 0.007 on to zstd 3.
   The highest level is now 2, and lz4 starts below an eighth of the queue, not a third.

Each row adds to the one above. 32 EPYC cores, no LTO, three alternating runs. The rack's runs lost up to 31 CPU seconds to other tenants; the last of each cell lost under 2.

| | one link of 2.5 Gbit/s, s | wire over guest bytes | link use | the rack through 10 Gbit/s, s | its stall's p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 3.00, 3.18, 3.42 | 0.38, 0.39, 0.42 | 0.86, 0.85, 0.85 | 5.91, 4.86, 4.74 | 24, 5.6, 5.3 |
| No yields | 3.01, 3.00, 3.34 | 0.39, 0.39, 0.42 | 0.90, 0.89, 0.86 | 4.83, 5.39, 4.23 | 10, 14, 5.7 |
| The levels | 2.83, 3.07, 2.80 | 0.37, 0.39, 0.36 | 0.90, 0.88, 0.90 | 5.21, 4.48, 4.45 | 7.4, 3.9, 5.9 |
| **The loop's core** | 2.85, 2.90, 2.73 | 0.36, 0.36, 0.35 | 0.87, 0.86, 0.88 | 4.62, 4.52, 4.02 | 6.2, 6.1, 5.5 |

The result with LTO, in three runs. The rows of one link alternated with QEMU, and those of the rack with random bytes.

| | real memory, s | wire over guest bytes | link use | the other, s | gain | aim |
| --- | --- | --- | --- | --- | --- | --- |
| One link of 2.5 Gbit/s | 2.71, 2.81, 2.83 | 0.36 | 0.88 | 2.86, 2.98, 2.70 | 1.02 | 0.91 |
| 10 Gbit/s | 1.62, 1.57, 1.63 | 0.72 | 0.76 | 2.39, 2.39, 2.81 | 1.47 | 1.3 |
| The rack through 5 Gbit/s | 6.75, 6.59, 6.62 | 0.41 | 0.85 | 15.7, 15.7, 15.7 | 2.37 | 2.2 |
| Through 10 Gbit/s | 4.48, 4.31, 4.48 | 0.52 | 0.80 | 7.90, 7.82, 7.98 | **1.76** | 1.8 |

The racks' stall had a p99 of 3.7, 4.1 and 5.5 ms, and of 4.9, 6.4 and 4.7. With random bytes it was 2.4 to 5.1. Of 64 moves that is the longest, and I did not trace it.
Through 10 Gbit/s the cores are still the limit: pages leave at 0.52 of their size, against 0.41 through 5. One link of 10 Gbit/s gained nothing that three runs show (1.53, 1.43 and 1.59 s on another instance), with 3.8 of its 4 cores busy.
Each guest's pipeline also starts empty and ends with idle cores. Compressing the next guest's first batches meanwhile is untried.

**Costs.** With cores to spare, zstd 2 sends 3 to 4% more bytes than zstd 3, for a third less CPU time. A loop that never sleeps gives the thread on its core one tick of 4 ms about every 1.3 s of a copy; that was measured only in a microbenchmark, on Linux 7.3.
Another process's compression threads can still take a yielded core.

[A patch](page-compression-cores.patch) for commit 62583d35 has the first three of these, behind environment variables.

| rejected | measurement |
| --- | --- |
| Every compression thread may use the loop's core | One source with three cores used 2.2 to 2.3 of them, against 2.5 to 2.7. I infer that Linux wakes several threads on the waker's core |
| One thread pinned to each core | As fast as the chosen design. Hosts that share cores would all start on the same one, and a host with busy guests could not find its idle cores |
| A queue of 48 to 96 batches | In a replay of the corpus's sizes and times: 2 to 5% fewer bytes for 2 GiB, and up to 8% more for 128 MiB |
| Four levels, with zstd 3 at a full queue | The same replay: 3% fewer bytes with eight cores on 1 Gbit/s, and no gain elsewhere |
| zstd 1 with steps of 2 to 32 and Huffman literals | At most 0.025 of the bytes below a mix of lz4 and zstd 1 at the same CPU time |

## Untouched memory

An unwritten guest of 64 GiB took 16 s: the first round listed each page, and a page thread compared each with zero. The sweep now passes over runs of more than 2 MiB that the memory knows to be untouched.
Anonymous memory keeps a flag for each huge page, since a reserve's pages are resident before any store. A native guest's memory asks `SEEK_DATA`.

A native guest's store is logged only once its page is protected, which happens later and on another thread. So the run is protected, and then searched for data again.
Without that search, `test_page_encoding.py`'s sparse guest failed in three runs of three.

| case, three runs | before | after |
| --- | --- | --- |
| An in-loop guest of 64 GiB with 7 MiB written | 16 s | 0.32, 0.31, 0.23 s |
| Six native guests of 2 GiB, an eighth written, at 10 Gbit/s; the limit is 1.29 s | 1.7 to 3.5 s | 1.48, 1.42, 1.46 s |

The figures before are from another machine. Zero pages that have been written, holes of up to 2 MiB, and a native guest that was cut from a reserve are still read.
