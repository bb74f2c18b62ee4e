# Native guests

The brief's central race, a peer's plain store during the cut, cannot happen when guests are callbacks on the host loop. Native guests are processes, which
raised the questions below. Every number here is from one 32-core virtual machine with Linux 7.3 **while other jobs saturated it** (load average 50 to 650).
Only comparisons within a table mean much. Rows marked "real-time" ran under `chrt -r 1`.

## Dirty tracking

`write_fault_benchmark`, real-time, three runs: the first store to a scattered page of a memfd.

| design | µs a first store | collecting the log | throttle | kernel |
| --- | --- | --- | --- | --- |
| userfaultfd, with a thread that handles faults | 58 to 81 | a bitmap | delay the reply | 5.19 |
| **userfaultfd with `SIGBUS`: the runner unprotects and logs** | 5.7 to 6.9 | a two-level bitmap in shared memory | a quota in the handler | 5.19 |
| asynchronous protection and `PAGEMAP_SCAN` | 1.3 to 1.7 | 23 to 64 µs for each 64 MiB (an earlier probe), so 1 to 2 ms for 2 GiB | only by stopping the process | 6.7 |

The asynchronous design is the roofline for the guest's speed, and was only probed. Debian 12's kernel lacks it, and its last scan alone exceeds the
whole pause (0.3 to 0.6 ms). At 250 MiB/s, a guest whose every store faults loses about 30% of its speed with signals, and would lose 9% with it. But a page
faults only after it has been copied, and hot pages go last, so most of a migration has no fault.

The daemon protects a batch on the host loop, with one call for pages that are close together. Assuming that a page in between costs nanoseconds was wrong: it costs
0.18 µs, so a sparse round blocked the loop for 30 ms, and a throttled guest waited as long for its quota. Two moves of the 2 GiB guest each:

| largest gap in one call, pages | µs for each page of a sparse batch | blackout with throttling, ms |
| --- | --- | --- |
| 4 | 20.4 | 2.3 and 7.4 |
| 16 | 12.3 | 4.3 and 5.8 |
| **64** | 6.2 | 2.4 and 5.3 |
| 256 | 10.1 | 33.5 and 33.9 |

Moving these calls to the page threads is the next step. So is prefaulting the destination's runner: after a move, this guest runs about 17% slower until it has touched each page.

The runner writes the log, so a guest can falsify it. That corrupts only its own memory, and one that logs more than its quota is ended.

## The fence

The first design write-protected the mapper's page through the same userfaultfd, which is synchronous. It was wrong: the runner must be allowed
`UFFDIO_WRITEPROTECT` for its own faults, seccomp cannot see that call's range, and so a guest could lift the fence. An approved `mmap` that had not yet run escaped too.

- A read-only table of every legal `ioctl` argument, which seccomp could check by address, would take 1 GiB for the largest guest. Not built.
- **Verified unmapping.** The daemon signals the mapper, whose runner unmaps and then makes a call that seccomp holds. While it is held, the daemon checks that the
  page is gone. A mapper that does not comply is ended. The cut waits for this, and pre-copy does not.

With it, a peer on another core stored without pause through 10,200 migrations and lost nothing (`daemon_test --gtest_filter='*GranterMoves' --gtest_repeat=51`).
Without the fence the same test reports a lost write within 0.2 s.

## Doorbells

Toward the daemon. 80 guests at 57,000 operations a second per host, three alternating pairs:

| design | doorbells an operation | host loops, µs an operation | guests, µs an operation | p50 latency, ms |
| --- | --- | --- | --- | --- |
| an eventfd whenever the daemon has emptied the queue | 0.43 | 17.3 to 18.5 | 50 to 53 | 2.0 to 2.7 |
| **the same, but a loop that batches polls the queues instead** | 0.004 to 0.10 | 12.2 to 14.6 | 36 to 44 | 1.6 to 3.4 |

The latency is inside the noise. What remains in the guests is not traced; each sleeps and wakes about once an operation.

Toward the guest. The block example across hosts at queue depth 32, real-time, two alternating pairs:

| design | IOPS |
| --- | --- |
| a futex | 44,400 and 47,400 |
| **poll first, for 0 to 320 µs, adapted as in KVM's halt polling** | 53,400 and 61,400 |

Resetting the poll time after one long sleep, instead of halving it, was expected to save the idle guests' CPU time. It saved none (36 to 45 µs against 41 to 56).
The target of 100,000 IOPS is missed. At 58,600 the busier host's process used 0.66 cores, over a third of it in `sendmmsg`, which puts one loop's limit near 90,000.
A read also crosses the network four times and a write six, since the backend fetches the ring and the data, and a busy loop flushes at most every 100 µs.

## Memory

CPU seconds a GiB, from a bare probe:

| memory | to populate | to free |
| --- | --- | --- |
| anonymous huge pages | 0.04 to 0.06 | 0.01 |
| memfd, 4 KiB pages | 1.1 to 1.4 | 0.65 to 0.73 |
| memfd after `MADV_COLLAPSE`, which works although `shmem_enabled` is `never` | 0.47 to 4.7 | 0.01 |

Faults alone would cost more than the rest of a TLS migration, so the reserve can be one collapsed memfd, of which each guest gets a range. The daemon approves the offset of
each `mmap`, so sharing the file exposes nothing. Filling it costs ten times the CPU of the ordinary reserve, which is why `native_memory_reserve` is off by default.
A profile then showed the destination refilling it during the copy, at 36% of the hosts' CPU time, because a destination reports no phase before the handoff.

Reading a hole of a memfd allocates it, so the first copy made a sparse guest fully resident. It now skips holes.

## The workload as a guest

Its callbacks compile unchanged into a static image, over a `Vcpu` that uses the SDK. A guest may be paused in the middle of a store to the ledger, so it
cannot share the host's. It sends records through its call queue instead, which migrates with it, and keeps its claims in its own memory.

Real concurrency needed three changes that callbacks had hidden, all found by reading: a ring's producer must load the event index after it stores its own index,
a small access must copy words in ascending order, and the daemon needs a barrier between a peer's write and its next read.

The hosts are `cutoverd-bench` and not `cutoverd`, because probes and faults are triggered by migration phases, which no production daemon may expose.

In `tools/fault_table.py --native`, no run had a violation. 80 of 90 cells kept P5. The other ten were partitions, with waits of 0.3 to 3.3 s, and ran while
the load average passed 600. Their cause was not traced: a second run of those rows passed, as did one with in-loop guests.
