# How a memory copy delays the host loop

## Problem

`host-drain-2gib` had a median stall of 0.44 ms and a worst one of 2.2 to 6.6, against a target of 2. `heavy-precopy` usually had 1.5 to 3.4 ms, and
once each 13 and 23, against 5. I expected one cause for both: freeing a 2 GiB guest, which falls into the 100 ms that a stall covers. **The traces did not support that.**
The reclaim thread held a loop's core for over 0.5 ms once in over twenty traced runs of them. There were three other causes.

Each host logged its slow operations, its late wake-ups and each iteration of over 0.6 ms, with the iteration's CPU time and page faults. Those were laid
beside the scheduler's tracepoints. The machines are virtual: a Zen 3 with Linux 6.18 and a Zen 5 with Linux 7.3. *Steal* is the CPU time that the outer host withheld
during a run. Each figure is one run.

## Waits for a core

Both kernels are booted with `sched_vcpu_pack=15`. I did not have that option's source, but both wake threads on busy cores while most are idle. Mainline's
rules then explain why [the loop's short slice](stall-tail.md) is not enough. It only cancels the running thread's slice protection, and the woken
thread must still be eligible and have the earliest deadline. Otherwise it waits for the next yield or tick.

Zen 3, 40 guests of 256 MiB into untouched memory. Waits are those of host loops behind a page thread other than the urgent one.

| option | waits over 0.5 ms | over 1 ms | worst stall, ms | steal, s | kept |
| --- | --- | --- | --- | --- | --- |
| None | 29 | 8 | 1.47 | 0.5 | |
| One scheduler group for all hosts, so that nice levels and yields act between them | 33 | 8 | 1.67 | 0.0 | no |
| And background threads as `SCHED_IDLE` | 32 | 11 | 1.46 | 0.3 | no |
| Loops on 8 cores, background threads on the other 24 | 0 | 0 | 0.76 | 0.1 | replaced |
| **[A core for each loop](loop-cores.md)**, which every other thread avoids | 0 | 0 | 0.46 | 0.0 | yes |

The whole scenario:

| option | waits over 0.5 ms behind page threads | behind the urgent page thread | for an idle virtual core | worst stall, ms | steal, s |
| --- | --- | --- | --- | --- | --- |
| None | 482 | 3 | 129 | 2.68 | 4.0 |
| Loops on 8 cores, background threads on the other 24 | 0 | 21 | 24 | 0.69 | 0.1 |
| A core for each loop | 1, 0 | 0, 0 | 404, 17 | 1.36, 0.90 | 4.9, 0.1 |

- I expected scheduler groups to be the cause, since each host has its own session. Without them nothing changed, and `SCHED_IDLE`, which
  mainline always preempts, did not help either. My guess is that the page thread is then clearing a huge page in the kernel, which the outer host must first back.
- The urgent page thread has normal priority and runs for up to 3 ms just before each cut. It has to avoid the loops' cores too.
- A short slice for the urgent page thread did nothing. `heavy-precopy`'s worst blackouts were 3.2, 4.7, 3.5 and 5.7 ms with it, and 3.8, 2.6, 1.6 and 1.5 without.

## The guests' stores

`heavy-precopy`'s long stalls had no wait for a core. Its loops were 95% busy, in iterations of 2 to 4 ms, and 60% of a destination's loop went to the
simulated guests' 410,000 page stores a second. A store took 1.2 to 1.6 µs, where it had taken [0.3 to 0.4](workload-state.md#the-guests-stores) earlier.
Each line is read from DRAM before it is overwritten, and the outer host's other tenants presumably slow that read.

| one scattered page of 2 GiB, Zen 5 | ns, three passes |
| --- | --- |
| Prefetch all of the next page, as before | 1,590, 1,180, 1,420 |
| And its first line three pages ahead | 1,140, 780, 740 |
| Prefetch one line of the next page for each line stored | 1,010, 620, 670 |
| The same with AVX2 | 840, 540, 620 |
| Generate into a buffer, and `memcpy` | 900, 720, 660 |
| Generate into a buffer, and copy with non-temporal stores | 830, 780, 630 |
| **Non-temporal stores and a fence** | 490, 370, 360 |

Twelve threads that stream through memory reproduced the long stalls. `heavy-precopy` with guests of 512 MiB and a core for each loop, alternating. The first
run of each row had 3 to 12 s of steal, and the others at most 0.3.

| option | worst stall, ms | noise floor, ms | worst blackout, ms | kept |
| --- | --- | --- | --- | --- |
| None | 19.6, 20.2, 6.1 | 6.3, 7.2, 1.0 | 7.6, 11.2, 1.8 | |
| 16 stores for each slice, in place of 64 | 9.1, 4.8, 2.4 | 1.3, 2.6, 1.1 | 7.7, 2.5, 1.9 | no |
| 16, through a buffer and `memcpy` | 8.4, 2.3, 8.1 | 2.4, 1.2, 3.7 | 9.5, 1.9, 2.9 | no |
| 16, non-temporal | 4.7, 4.6, 2.3 | 0.8, 0.7, 0.7 | 3.1, 2.1, 2.0 | |
| The same, in a second series | 3.0, 5.3, 1.3, 2.7 | 1.1, 2.8, 1.2, 1.2 | 0.7, 6.0, 0.9, 1.6 | no |
| **64, non-temporal**, in that series | 5.4, 1.7, 3.7, 3.3 | 1.0, 0.6, 0.4, 0.6 | 4.0, 1.1, 1.2, 1.2 | yes |

Shorter slices add nothing to that, and would make a guest on a busy host fall behind its dirty rate sooner.

**This is a gain of the load generator, and not of the product.** Non-temporal stores had been rejected because a real guest's stores go through the cache. But those
run on other cores and never hold up the host loop, so the cached ones erred further the other way. The pages, their bytes and the dirty log are unchanged.
Stores to part of a page still go through the cache.

## The mmap lock

A loop takes its process's mmap lock to reserve a guest's memory, to grow its heap, and for a page fault inside a system call. Without TLS, page threads
receive directly into guest memory, so their faults happen inside `recvmsg`. Unlike a fault in user mode, that one holds the lock while a huge page is cleared.

Zen 5, 40 guests of 256 MiB into untouched memory, without TLS and with no steal:

| option | loop's waits over 0.2 ms for a lock | longest, ms | worst stall, ms | worst blackout, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- |
| None | 31 | 11.7 | 23.0 | 9.3 | 2.67 |
| **The page thread first stores one byte to each huge page** | 0 | | 0.48 | 0.23 | 2.68 |

No published row showed this, because the one without TLS has prefaulted memory. Before Linux 6.4, every fault holds the lock.

With TLS, a loop still slept on a lock for 1.6 to 6.2 ms in half of the `heavy-precopy` runs on the Zen 3, once during a cut, which then stalled for 5.9 ms. I did not
catch that holder. A writer that is granted the lock but waits for a core would explain it, so I counted acquisitions during one drain of the shortened scenario:

| option | loops' `brk` | page threads' `mprotect` | handshake threads' `mprotect` | loops' faults in `recvmmsg` | kept |
| --- | --- | --- | --- | --- | --- |
| None | 49 | 387 | 604 | 290 | |
| **Heaps grow by 1.5 MiB** (`M_TOP_PAD`) | 7 | 16 | 131 | | yes |
| Touch the receive buffers at start-up | | | | 0 | no: 0.5 MiB for each socket, and few writers are left to wait for |

The last two rows are one run. The event is too rare for a gain in latency to have been measured.

## The benchmark's reader of `smaps`

One sample takes 5 ms of CPU time for 430 mappings, and a single mapping up to 0.5 ms. The reader now reads one mapping at a time, and sleeps after each 50 µs
of work in place of yielding. `max_overhead_mib` is the same sum, and was 35 or 36 for a `quarter-rack` with 8 MiB guests either way.

The gain is small. Loops waited over 0.5 ms behind it 3 and 0 times in a drain on the Zen 3, before and after, and 3 and 4 times on the Zen 5, against 56 to 129 times behind
etcd. [The earlier count](stall-tail.md#waits-behind-other-threads) predates the loop's short slice. It may also be too high: the Zen 3 had waits behind a thread of the same name, `sampler`,
with the reader turned off. Loop cores now keep the reader and etcd away from the loops.

## Result

On the Zen 5, alternating, `heavy-precopy`'s worst stall was 3.9, 2.1 and 2.8 ms with 0.3.0, and 1.8 in all three runs after.

Three untraced runs of `host-drain-2gib` at 19e420f on the Zen 3 were worse than the two above:

| worst stall, ms | worst blackout, ms | steal, s |
| --- | --- | --- |
| 1.94 | 1.14 | 3.9 |
| 2.54 | 1.69 | 0.6 |
| 2.05 | 0.41 | 0.1 |

A late loop could then leave its core at any time. [Restricting that](loop-cores.md#leaving-the-core) lowered the shortened drain's median from 1.6 ms to 0.4.

## What remains

- The outer host. With 4.9 s of steal, 37 of 674 windows of 100 ms in `host-drain-2gib` had an operation of over 2 ms, and with 0.1 s, 3 did.
- Kernel workers, which no affinity of ours excludes. They held a loop's core for up to 4 ms, and on the Zen 5 the long work item was free page reporting. One shortened drain
  there had a stall of 7.1 ms with no wait for a lock. Its waits for a core and its steal were not recorded, so it is unexplained.
- The urgent page threads of two hosts wait for each other and for page threads, for up to 4.6 ms. That may be why `heavy-precopy`'s blackouts reach 1.5 to 3.8 ms.
- A round that first grows the source's heap takes 100 to 250 page faults, and about 1 ms of its loop.
