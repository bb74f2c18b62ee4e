# Native guests

The central race, a peer's plain store during the cut, cannot happen when guests are callbacks on the host loop. Native guests are processes, which
raised the questions below. The numbers are from 32-core virtual machines with Linux 7.3. Those marked **loaded** were taken at a load average of 50 to 650,
so only comparisons within a table mean much, and "real-time" ones also ran under `chrt -r 1`. The others are from an idle Intel Xeon.

## Dirty tracking

`write_fault_benchmark`, loaded and real-time, three runs: the first store to a scattered page of a memfd.

| design | µs a first store | collecting the log | throttle | kernel |
| --- | --- | --- | --- | --- |
| userfaultfd, with a thread that handles faults | 58 to 81 | a bitmap | delay the reply | 5.19 |
| **userfaultfd with `SIGBUS`: the runner unprotects and logs** | 5.7 to 6.9 | a two-level bitmap in shared memory | a quota in the handler | 5.19 |
| asynchronous protection and `PAGEMAP_SCAN` | 1.3 to 1.7 | 23 to 64 µs for each 64 MiB (an earlier probe), so 1 to 2 ms for 2 GiB | only by stopping the process | 6.7 |

The asynchronous design is the roofline for the guest's speed, and was only probed. Debian 12's kernel lacks it, and its last scan alone exceeds the
whole pause (0.3 to 0.6 ms). At 250 MiB/s, a guest whose every store faults loses about 30% of its speed with signals, and would lose 9% with it. But a page
faults only after it has been copied, and hot pages go last, so most of a migration has no fault.

The daemon first protected a batch on the host loop, with one call for pages that are close together. Assuming that a page in between costs nanoseconds was wrong: it costs
0.18 µs, so a sparse round blocked the loop for 30 ms, and a throttled guest waited as long for its quota. Two moves of the 2 GiB guest each, loaded:

| largest gap in one call, pages | µs for each page of a sparse batch | blackout with throttling, ms |
| --- | --- | --- |
| 4 | 20.4 | 2.3 and 7.4 |
| 16 | 12.3 | 4.3 and 5.8 |
| **64** | 6.2 | 2.4 and 5.3 |
| 256 | 10.1 | 33.5 and 33.9 |

On an idle machine, 85% of that time is the interrupt that flushes the guest's TLB. `single-vm`, four alternating runs each:

| where batches are protected | a peer's longest operation, ms | blackout, ms | its cause |
| --- | --- | --- | --- |
| on the host loop | 9.4 to 12.6, and up to 30 in four more runs | 1.6 to 3.2 | the throttle |
| on one worker thread | 1.3 to 7.5 | 1.2 to 2.1 | the throttle |
| **on four** | 1.7 to 3.0, and once 87 (not traced) | 0.3 to 2.0 | the last round |

Protecting a paused guest's pages only if it resumes shortened the paused round from 1.1 to 1.7 ms to 0.4 to 1.8. That is inside the noise, so it was removed.
The page threads could make the call themselves and save two wake-ups a batch; that was not measured.

After a move, the runner took a minor fault for each page. The daemon now maps the resident ones with `UFFDIO_CONTINUE`, which fills no hole, and stops at the next
migration's first protection, which it would undo. In the second after a move, the 2 GiB guest ran at 82 and 93% of its speed before, and at 97 to 102% now.

Linux documents that call for ranges that are registered for minor faults, and guest memory is registered only for write protection. `UFFDIO_REGISTER` indeed omits it from the calls that
it guarantees. But `mm/userfaultfd.c` requires only that the mapping has some registration, and a probe on Linux 7.3 mapped the page. The call stays, since nothing but speed depends on it: at any error other than a hole
or a mapped page the prefault ends, and the guest takes its minor faults as before.

| documented alternative | why not |
| --- | --- |
| Register for minor faults too | Each first access would raise `SIGBUS` and need an `ioctl`, and keeping a page protected across that needs Linux 6.4 |
| `MADV_POPULATE_WRITE` | Only the runner can call it, on the guest's own thread, and it fills holes |
| Register for minor faults until the guest resumes, and map pages during the pre-copy | Sound, and the choice if a kernel ever refuses the call. It needs a second registration in the blackout |

Before Linux 6.4, one call cannot span mappings, and the code divides a guest's memory into three. So on Debian 12's own kernel **every migration ended the guest**, until that
kernel was booted under QEMU. The race test passed even there, because a crashed granter keeps its grants; it now checks that the granter runs.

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

Toward the daemon. 80 guests at 57,000 operations a second per host, loaded, three alternating pairs:

| design | doorbells an operation | host loops, µs an operation | guests, µs an operation | p50 latency, ms |
| --- | --- | --- | --- | --- |
| an eventfd whenever the daemon has emptied the queue | 0.43 | 17.3 to 18.5 | 50 to 53 | 2.0 to 2.7 |
| **the same, but a loop that batches polls the queues instead** | 0.004 to 0.10 | 12.2 to 14.6 | 36 to 44 | 1.6 to 3.4 |

The latency is inside the noise. Each guest sleeps and wakes about once an operation, and the context switch is the largest item in its profile, at 28%.

That left a synchronous call, such as a grant or a bind, waiting for the next batch: 4,800 calls a second at ordinary traffic, against 278,000 on an idle host. The SDK now rings for those,
and the loop polls while they follow each other within the guest's poll time. A backend that offers 12,000 rebinds a second had a median latency of 8.7 s on four cores, and has 0.5 ms on twelve.
On four busy cores it still falls behind, at 5.3 s, because the loop waits for a core at each call.

Toward the guest. The block example across hosts at queue depth 32, loaded and real-time, two alternating pairs:

| design | IOPS |
| --- | --- |
| a futex | 44,400 and 47,400 |
| **poll first, for 0 to 320 µs, adapted as in KVM's halt polling** | 53,400 and 61,400 |

Resetting the poll time after one long sleep, instead of halving it, was expected to save the idle guests' CPU time. It saved none (36 to 45 µs against 41 to 56).

A read crosses the network four times and a write six, since the backend fetches the ring and the data. I first extrapolated the loop's CPU time to a limit of 90,000 IOPS.
That was wrong: the 32 requests move in lockstep, each step woke a sleeping loop, and much of the time in `sendmmsg` was that wake-up.

| the host loop, after a call or an event | IOPS, three samples of 0.5 s |
| --- | --- |
| sleeps | 42,000 to 48,000 |
| **polls for as long as the guest does, unless its core is contended** | 177,000 to 192,000 |

It needs no second controller, and costs up to a core while a guest polls. With 40 guests on three cores the loop batches, and two more ideas gained nothing.
One run each of `fabric-native` with 16 MiB guests:

| design | stall p50 / p99, ms | blackout p99, ms |
| --- | --- | --- |
| **as it is** | 2.9 / 17 | 3.4 |
| guests do not poll while the loop batches | 3.1 / 10 | 5.1 |
| that, and runners with `SCHED_BATCH` at nice 5 | 3.6 / 19 | 4.7 |

## Memory

CPU seconds a GiB, from a bare probe, loaded:

| memory | to populate | to free |
| --- | --- | --- |
| anonymous huge pages | 0.04 to 0.06 | 0.01 |
| memfd, 4 KiB pages | 1.1 to 1.4 | 0.65 to 0.73 |
| memfd after `MADV_COLLAPSE`, which works although `shmem_enabled` is `never` | 0.47 to 4.7 | 0.01 |

Faults alone would cost more than the rest of a TLS migration, so the reserve can be one collapsed memfd, of which each guest gets a range. The daemon approves the offset of
each `mmap`, so sharing the file exposes nothing. Filling it costs ten times the CPU of the ordinary reserve, which is why `native_memory_reserve` is off by default.
A profile then showed the destination refilling it during the copy, at 36% of the hosts' CPU time, because a destination reports no phase before the handoff.

Reading a hole of a memfd allocates it, so the first copy made a sparse guest fully resident. It now skips holes.

Five migrations into a destination that was short of memory once hung for 185 s, and left no log. Five hang in the same way if the destination cannot create the thread
that starts runners: the task waited in its queue, and the source's keepalives renewed the reservation. Whether that was the original cause is unknown, so the wait for a runner
now has a deadline, besides the refusal at admission. A drain into two machines with 450 MiB free then had five refusals and finished.
Later, 28 rounds of five simultaneous moves into a new host with 8 to 200 MiB left, under `RLIMIT_DATA` or `RLIMIT_AS`, each ended within 0.5 s.

## Leading zero pages defeat slow start

Native `single-vm` keeps 18 cores of page threads busy, as in-loop keeps 19, but only after 0.2 to 0.4 s. A guest starts with its stack, which is mostly holes. After six such batches the scheduler
expects almost no wire bytes, and sends a window of batches 32 times as large. A trace showed 16 MiB of them paced at the initial 76 MB/s, and the rate cannot grow until they have left.
Any guest that starts with zero pages paid this on a new path. During slow start the estimate now stays above a quarter, and each acknowledgment refunds the path's tokens.

## Different processors

A guest could move only to hosts with every feature of its first one, and on a newer host `CPUID` showed it features that the next might lack. The runner now traps `CPUID`,
and `hidden_processor_features` sets a fleet's common baseline.

No rented cluster mixed processors: one was all Zen 4 and two were all Zen 5. The last, of 34 machines, drained 140 guests twice with exit status 0 and AVX-512 hidden. So paused guests were also carried as files, 20 each way between the Xeon and a Zen 5,
and all passed their checks. AVX-512 state was live in 7 and 17 of them, and a control with that state zeroed failed. The first attempt proved nothing: `self-checker`'s loop was so
short that every pause landed in the next system call.

## The workload as a guest

Its callbacks compile unchanged into a static image, over a `Vcpu` that uses the SDK. A guest may be paused in the middle of a store to the ledger, so it
cannot share the host's. It sends records through its call queue instead, which migrates with it, and keeps its claims in its own memory.

Real concurrency needed three changes that callbacks had hidden, all found by reading: a ring's producer must load the event index after it stores its own index,
a small access must copy words in ascending order, and the daemon needs a barrier between a peer's write and its next read.

The hosts are `cutoverd-bench`, which runs the same `RunDaemon`. `cutoverd` would need an API for each of these, and the last two must not exist in production:

- creating a VM with a chosen id and prepared memory, signalling it, and reading its memory, ports and grants in bulk;
- the guests' records, and each vCPU start, stop and migration phase, written to a ledger that survives SIGKILL before the host goes on;
- blocking the loop in a phase until a fault has been injected;
- link faults, `[tuning]`, mutations and the one-sided cut.

Loaded, ten partition cells of `tools/fault_table.py --native` missed P5, with waits of 0.3 to 3.3 s. On the idle machine all 90 cells passed, the partitions twice,
and the longest operation took 78 ms.
