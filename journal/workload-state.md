# Where the guest program keeps its state

## The problem

Any VM can migrate, so the program's state must be in guest memory. Every page that it dirties in the
last moment before the pause is copied during the blackout. A backend with 5,000 channels makes
about 280 operations a millisecond, so bookkeeping could easily cost more than the workload that it
models, in CPU and in blackout.

## What was chosen

- **A notification stores nothing.** One Poisson process per VM, with its generator in a register,
  picks the kind and then the channel from an alias table. The scheduled time and the target ride in
  the call's cookie. A heap of per-channel timers was rejected on paper: it costs O(log n) and
  dirties about as many pages for each operation.
- **Counters are separate from routes**, 16 bytes a channel, and **sorted by traffic**.
- **The backlog is counts**, not a queue of operations, so a peer that is paused for minutes cannot
  overflow it. The cost is that all its operations take the oldest scheduled time, which overstates.
- **Channels are computed, not stored.** Siblings form a shuffled circle in which channel n always
  leads the same distance, so either end computes the other. Without the shuffle, a host's guests
  would reach only about two hosts for each sibling channel, which understates the messages.

Table pages that one backend changes in a millisecond, with five hosts' default traffic, on the test
hypervisor (mean of 100 ms):

| channels | table pages | in order of target | in order of traffic |
| --- | --- | --- | --- |
| 5,000 | 103 | 17.2 | 11.7 |
| 50,000 | 1,026 | 40.8 | 20.8 |

So ten times the channels dirty 1.8 times the pages, and 2.4 times without the sorting.

For `fleet-2000`, a process builds the topology in 13 to 20 ms and 5 MiB, and one backend's tables in
1.4 ms. A list of all 4 million channels at 24 bytes each would have taken 96 MB in each of 2,160
processes.

## A wrong guess: one rebind at a time

The first program kept one rebind of a channel outstanding and queued the others. Of 400 random
scenarios in the simulator, 9 exceeded 200 ms, one of them with no fault at all (1,288 ms). Each had
a 5 ms round trip. The busiest channel's rebinds arrived faster than one a round trip, so the
generator itself built the queue. Rebinds are now pipelined, as an open loop requires.

## CPU for each operation

The guess was 0.2 µs, from counting instructions. A call-graph profile of `quarter-rack` (with 4 MiB
guests and a longer wait before the drain) gave 1.02 and 1.09 µs of a total of 10.1, nearly all in
cache and TLB misses: a host handles a few operations for each wake-up, and other processes use its
core in between. The machine's load average was 40 to 75 on 32 cores, so the figures are noisy. Each
row sums the samples of the functions that its change touches, in one run before and one after.

| change | before (µs) | after (µs) |
| --- | --- | --- |
| Draw a batch of arrivals first and prefetch their channels; load without virtual calls | 0.26 | 0.11 |
| Prefetch the ring headers of all pending ports | 0.21 | 0.15 |
| Queue 128 latencies in the ledger, and aggregate them together | 0.21 | 0.13 |
| Keep a VM's entry in the hash table itself, with a copy of its last step | 0.13 | 0.08 |
| all of the program and its records | 1.02 | 0.74 |

The largest remainder is the ring header that each interrupt reads, one miss that no prefetch hides
when only one port is pending. Stamping only the coldest channels would avoid it and save about 1% of
a host's CPU, but would leave the other channels unchecked. It was not built.

## The guest's stores

In `heavy-precopy` four guests on one host store to 410,000 pages a second, on the host loop, and
`GeneratePattern` was its largest function. Its 64-byte vector had no register on baseline x86-64, so
g++ kept it on the stack. Nanoseconds for each scattered page of a 1 GiB region, three runs on a busy
machine:

| option | ns |
| --- | --- |
| one 64-byte vector | 645, 756, 745 |
| four 16-byte vectors, which give the same bytes | 322, 445, 454 |
| those, and a prefetch of the whole next page (chosen) | 305, 431, 366 |
| those, with non-temporal stores | 252, 310, 301 |

Non-temporal stores were left out: they are specific to x86, and a real guest's stores do go through
the cache, so they would flatter the host. They were [adopted later](copy-interference.md#the-guests-stores),
when contended memory made the cached stores saturate the loop.
