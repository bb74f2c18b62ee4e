# The simulator's design

The simulator has two jobs that pull apart. The swarm needs a world that is built, run and checked in
a few milliseconds, with faults that land inside one call. `fleet-2000` needs 80,000 guests and 177
million operations. All timings here are from one 32-core machine that other work kept at a load of
25 to 90, so CPU seconds mean more than wall time, and both are noisy.

## Memory: exact bytes, stored as what produced them

`fleet-2000` has 218 GiB of guest memory, and 12 million ring and granted pages.

| option | outcome |
| --- | --- |
| A hash or version per page | Not built: rings and partial writes need real bytes, and the checkers would differ from `bench`'s |
| A seed per page, expanded to 4 KiB on any other write | Not built: set-up alone touches a ring page per channel, 4 million of them, or 16 GiB |
| A seed per page, extents for partial patterns, 64-byte lines for the rest | Chosen. `fleet-2000` peaks at 5.8 GiB in all; `host-drain-2gib` (80 GiB of guests) at 380 MiB |

A peer's write arrives as bytes, with no seed. A pattern's first word is a bijection of its seed, so
`CompactPage::Write` inverts it, regenerates the pattern and compares. A wrong guess only costs
lines. Copy-on-write pages were planned and dropped: a deep copy of an overlay is as cheap.

## Faults inside a call

A kill at `cut` has to land between two statements of the host. Throwing through the host would need
every destructor to be safe at that point, and a thread per host would cost more than a whole seed.
So the host runs on to the end of its event, and every way out (packets, pages, directory requests,
observer and program calls, API replies) passes one gate that drops it, or holds it until the host
is resumed. To all other hosts that is a kill or a pause at that statement.

## Running a fleet in parallel

One thread does about 250,000 operations a second on a 20-host fleet, and a quarter of that on 2,000
hosts, where nearly every access misses the cache. No event can affect another host within 50 µs, so
shards of hosts can run in parallel in windows of that length. Measured on 540 hosts at a fifth of
the traffic, with 8 threads:

| option | wall time per virtual second | CPU, user and system |
| --- | --- | --- |
| Every packet wakes its host; a barrier of all threads in each window | 17 to 20 s | 360 s for 10 virtual seconds of traffic, a fifth of it in the kernel |
| Hosts wake on a common 1 ms tick; only those windows run in parallel; wait for tasks, not threads | 3 to 4 s | 267 s for 16 |
| The same with huge pages for the heap | within the noise | 2 to 9% less; not kept, as it needs an environment variable |

The wrong guess was that 675 operations a window would hide a barrier. On a shared machine, one
descheduled thread stalls all 20,000 windows of a second. The tick is what the daemon does under load
anyway, and urgent packets still wake their receiver, so blackouts are unchanged. Its price is a
floor of two to three ticks under every latency, which the report states. The number of shards
depends on the fleet and not on the threads, so `--jobs` changes no result.

What remains is about 15 µs of CPU per operation, flat across the host's own look-ups (stream, route,
link, port): a quiet host handles one operation per packet, with cold caches. The simulator's own
code is about a fifth of the profile. A scenario with a `phase` fault runs on one thread, because
such a fault changes another host at once.

## The swarm's oracle

A single sequential model cannot predict racing closes and binds, and a full linearizability search
per seed is too slow. So each guest keeps a model of what it did and was told, and at every callback
compares what it sees with the bounds that its peers' models imply. Checking at every callback, and
not at the end, removes the need for quiet probes: an acknowledged notify must be visible at the very
next callback, before later traffic can hide its loss. API calls get an exact model instead, by making
one call at a time.

A gated run may be discarded. The model is copied at the first gated callback, peers see only the
copy until the gate opens, and a stamp in a register proves which of the two a guest resumed from.

| mutation | failures with one fault at a time | with follow-up faults, and seeds that spare the early phases |
| --- | --- | --- |
| `kNoOutputGate` | 2 in 5,000 seeds | 5 in 1,959 |
| `kRejectForPredecessor` | 1 in 5,000 | 5 in 4,367 |
| `kAcceptStaleRoute` | none of its own in 5,000 | 7 in 552, with a check that a route's epoch never falls |
| `kConfirmWhileReclaiming`, `kNoDestinationMarker` | none of their own in 5,000 | 0 in 10,000; each has a transcript |

The other mutations fail within a few hundred seeds, except `kBindResultOverridesClose` (one in 250 to
500). Measuring this was the useful part: 5,000 green seeds had said nothing about the gate.

False alarms, all in the oracle: a guest's timer is a time on its host's clock, so a move to a clock
that is hours behind looked like a lost timer; a destroyed guest runs on for a moment after its peers
have learned of it; and a delay fault of minutes is not healed while its packets are in flight.
The real findings are in [counterexamples.md](counterexamples.md).

Seeds run in child processes and not in threads, so that a failed check or an endless loop still
names its seed, with no signal handler and no global state.

A million seeds take 1,730 CPU seconds (371 s on 8 cores). Seeds 1 to 1,000,000 passed at commit
3caf6db, with 4.8 million completed migrations, 1.9 million aborted, 76,000 reclaimed, 7.3 million
faults and 150 million guest calls, and again at 0134e2c, with 4,789,554 completed migrations and 7.3
million faults. At a02619a they passed with 4,731,626 completed migrations, 1,876,726 aborted and 7,275,391 faults, and at 2cdc2a7 with
4,718,999, 1,872,559 and 7,244,405, and at a521874 with 4,720,511, 1,872,102 and 7,247,669. The rarest bug so far took over a million seeds, so the 3,000 in
CI catch only gross errors: run a million after any change to the handoff.
