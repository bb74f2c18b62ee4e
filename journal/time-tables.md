# Where the time goes

The main job on 94 rented machines of 4 cores: 40 sources, 40 destinations, 13 backend hosts, and one machine for etcd. It has 1,600 guests and Relay's full channel traffic,
with 8 GiB a source, a tenth of the real size. The network is a tunnel that runs on the machines' own cores. Its speed varies between runs, and the processors differ by up to a factor of 2.

The **limit** is the guests' 320 GiB over the rate that bare TCP carried on the 40 pairs at once, beside the same channel traffic, during the run's warm-up.

## 0.6.0

One run, in which bare copies disturbed six sources for 8 s. No checker found a violation.

| | |
| --- | --- |
| The drain | Not ended after 420 s, over seven times its limit |
| The limit | 57 s, at 5,720 MiB/s |
| Sources finished | The first after 40 s, half after 86, 90% after 159. Two still held 17 VMs at 420 |
| Sources' cores, up to the 90% | 5% copying pages, 9% the rest of the daemon, 29% the tunnel and kernel, 14% stolen, 43% idle. No disk |
| An operation, p50 / p99 / longest | 11 / 112 / 1,081 ms; before the drain, 11 / 95 / 557 |
| Why the last were last | Their planned destinations lost 60% of their CPU time to other tenants, and they had used up their quotas on eight spares. They went on at 3 to 10 MiB/s, while other destinations had 150 GiB free |

The machines were not busy, and the tail was longer than the rest. So the schedule comes first.

## The question for the next run

With room on demand, does the last source end within 1.5 times the limit, when some machines are slow and the network jitters? One machine cannot answer that: its hosts share
their cores, so none is slow by itself, and it cannot carry 40 copies beside the full traffic. The 94 machines are the fewest that give each host of the rack its own.

## The first scheduler, compression and I/O threads

`scenarios/rack-8gib.toml` at commit c63697e, built without LTO, and 0.6.0 with LTO. The three runs used the same machines in the order of the columns, one run each, so the first may also have paid
for memory that its machines had never touched. The corpus is a sixth of `tools/make_memory_corpus.py`'s output. No checker found a violation, and each run exceeded the 200 ms bound, also before its drain.

| | random bytes | 0.6.0, random bytes | real memory |
| --- | --- | --- | --- |
| The drain, s | 206 | Stopped at 240, with 6 VMs left | 105 |
| The limit, s; bare MiB/s | 49; 6,640 | 45; 7,277 | 46; 7,127 |
| The drain over its limit | **4.2** | over 5.3 | **2.3** |
| The slowest pair's 8 GiB at its own bare rate, s | 311 | 183 | 138 |
| First attempt started: half / 90% / last, s | 0.2 / 0.2 / 1.1 | | 0.1 / 0.2 / 0.3 |
| Every page sent once | 95 / 129 / 205 | | 53 / 65 / 105 |
| Source empty | 95 / 134 / 205 | 71 / 135 / not ended | 53 / 65 / 105 |
| Sources' time up to the 90%: first copies, later rounds, failed attempts | 72%, 2.1%, 0.4% | | 79%, 2.7%, 0.1% |
| The same: waiting for other sources; for anything else | 25%; 0.2% | | 17%; 0.4% |
| Sending time that the path's rate controller limited | 91% | | 93% |
| Sources' cores: page threads, the rest of the daemon, tunnel and kernel, stolen, idle | 4, 10, 29, 13, 45% | 6, 9, 29, 13, 43% | 3, 22, 28, 10, 37% |
| Disk | none | none | none |
| The median source's wire rate over its bare copy's | 0.54 | 0.61 | 0.45 |
| Wire bytes over guest bytes | 1.01 | 1.01 | 0.48 |
| An operation: p50 / p99 / longest, ms | 13 / 187 / 3,610 | 11 / 112 / 1,091 | 11 / 136 / 1,334 |
| The same before the drain | 10 / 106 / 611 | 10 / 85 / 763 | 11 / 81 / 452 |
| Stall p50 / p99, ms; its baseline | 58 / 458; 36 / 299 | 52 / 312; 34 / 273 | 49 / 593; 36 / 203 |
| Pairs of VMs that stayed on one host | 69% | | 81% |
| Why the last was last | A slower machine: 52% of its CPU time was stolen, and it still beat its bare copy | It sent at a third of its bare rate, over 8 destinations | A slower machine: 42% stolen |

The answer to the question is no. What the table shows:

1. **The tail has changed its cause.** The last source is now itself the sick machine, which no choice of destination repairs. The limit above ignores that. A source's own cut needs its bare rate toward
   several destinations, which was not measured.
2. **The sources mostly wait for their own rate controller.** They send at half of the bare rate with over 40% of their cores idle. A bare ping takes about 6 ms at p50 and 50 at p99, so a controller
   that backs off on delay probably takes that jitter for its own queue. This is the largest gap: the median source needs 1.9 times the limit.
3. **The median got worse than in 0.6.0,** 95 s against 71. The simulator shows a like regression with three sources and no fault.
4. **The latency tail got worse too.** The I/O threads ran on every kind of host, although a backend's loop used only 40% of a core, and 0.6.0's send thread never started. That is a suspicion, not a trace.
5. Compression halves the bytes and the time, for 27 CPU seconds a source.

## The question for the third run

Since then the [scheduler](rack-scheduler.md) drops its weights on noisy paths and tells a descheduled host from a queue, and the [I/O threads](io-threads.md) start only for a lasting backlog.
Do the median source and the latency tail return to 0.6.0's, or beat them? The simulator has no stolen CPU time, so only the same 94 machines can say.

## Noisy paths, the predictive throttle and late streams

Commit a3971ea and 0.6.0, both with LTO, on 94 other machines, in the order of the columns, one run each. No checker found a violation, and each run exceeded the 200 ms bound during its drain.

| | 0.6.0, random bytes | random bytes | real memory |
| --- | --- | --- | --- |
| The drain, s | 130 | Stopped at 240, with 23 VMs on one source | 108 |
| The limit, s; bare MiB/s | 34; 9,646 | 35; 9,414 | 38; 8,529 |
| The drain over its limit | 3.8 | **over 6.9** | **2.8** |
| Source empty: first / half / 90% / last, s | 32 / 53 / 73 / 130 | 48 / 64 / 74 / not ended; the 39th at 97 | 29 / 35 / 53 / 108 |
| First attempt started, last source, s | | 0.4 | 0.3 |
| Sources' time up to the 90%: first copies; waiting for other sources; all else | | 84%; 15%; 1% | 70%; 29%; 1% |
| Sending time that the path's rate controller limited | | 98% | 98% |
| Sources' cores: page threads, the rest of the daemon, tunnel and kernel, stolen, idle | 5, 9, 32, 6, 48% | 4, 9, 32, 8, 48% | 3, 25, 29, 8, 35% |
| The median source's wire rate over its bare copy's | 0.65 | 0.57 | 0.50 |
| Most attempts that copied at once | 156 | 67 | 87 |
| An operation: p50 / p99 / longest, ms | 9 / 57 / 413 | 9 / 67 / 436 | 10 / 68 / 512 |
| The same before the drain | 8 / 32 / 197 | 9 / 37 / 132 | 9 / 59 / 203 |
| Stall p50 / p99, ms; its baseline | 31 / 165; 21 / 68 | 38 / 181; 23 / 75 | 41 / 170; 30 / 118 |
| Pairs of VMs that stayed on one host | | 82% | 87% |
| Why the last was last | 21% of its CPU time was stolen, and its bare copy had 78 MiB/s | A slower machine: 52% stolen during the drain. It sent 22 MiB/s over ten destinations; its bare copy had 218 beforehand | The same machine, with 38% stolen |

- **The latency tail is back at 0.6.0's.** That fits the suspicion of the I/O threads, but other changes came with it.
- **The median source is still slower than in 0.6.0,** 64 s against 53, and the first 48 against 32. The fluid model had promised 0.77 of the bare rate. Both series show this, in either order, so cold memory
  was a wrong guess. The 90% is the same, so the fast sources lost and the slow ones gained. Under half as many attempts copy at once; whether that is the cause was not traced.
- **A source that loses 38 to 52% of its CPU time sets the drain's time,** in four of the six runs. Its bare rate while it is that sick was not measured, so it is unknown how much of that is the rate controller's doing.
- With real memory the median source ends within the limit of the raw bytes.

What stands in the way is the page rate controller, which limits 98% of the sending time while half of the cores idle. The next step is to record its decreases with their delay samples on a few such machines,
beside a bare copy that runs during the drain.

## The question for the trace

Which of its rules make the page rate controller back off on these machines, and what does each gain in rate cost in latency? The simulator has no model of their noise, and one machine has no tunnel.
Fifteen machines are enough: six sources, six destinations, two backend hosts and etcd. One source loses 45% of each core to a real-time process, like the last sources above.

[page-pacing.md](page-pacing.md#hosts-that-pause) has the answer: the rate was seldom lowered, and a full window or a late loop kept it from growing.

## The question for the fourth run

With that repaired and the solver rewritten, does the median source beat 0.6.0's, and does a source that loses CPU time still set the drain's time? Fifteen machines have a sixth of the peers and less noise,
and their healthy sources had no gap to close, so only the 94 can say.

## Growth on hosts that pause

94 other machines, which lost two to three times as much CPU time as the last ones. The runs are in the order of the columns, one each, built without LTO except for 0.6.0, and stopped after 250 s.
The first is commit 45941571. The last three are a little later, and add a [least limit for late streams](late-streams.md#noisy-paths). In the first two no checker found a violation.
The coordinator's reports of the last three were lost with its machine, except for the figures below, so their checkers' verdicts and their shares of sending and waiting are unknown.

| | random bytes | 0.6.0, random bytes | random, least limit of 32 KB/ms | random, 128 KB/ms | real memory, 128 KB/ms |
| --- | --- | --- | --- | --- | --- |
| The drain, s | Stopped, with 20 VMs on one source | Stopped, with 130 VMs left | 142 | 149 | 108 |
| The limit, s; bare MiB/s | 58; 5,623 | 66; 4,931 | 59; 5,572 | 64; 5,124 | 62; 5,271 |
| The drain over its limit | over 4.3 | over 3.8 | **2.4** | **2.3** | **1.7** |
| The slowest pair's 8 GiB at its own bare rate, s | 370 | 329 | 228 | 239 | 194 |
| First attempt started: half / 90% / last, s | 0.3 / 0.4 / 0.8 | | | | |
| Source empty: first / half / 90% / last, s | 38 / 67 / 91 / not ended | 38 / 106 / not ended | 46 / 81 / 108 / 142 | 30 / 72 / 106 / 149 | 30 / 42 / 63 / 108 |
| Sources' time up to the 90%: first copies; waiting for other sources; all else | 74%; 25%; 1% | | | | |
| Sources' cores: page threads, the rest of the daemon, tunnel and kernel, stolen, idle | 5, 10, 30, 16, 40% | 5, 9, 26, 21, 38% | 4, 10, 30, 16, 40% | 5, 10, 30, 17, 38% | 4, 30, 29, 12, 25% |
| Disk | none | | | | |
| The median source's wire rate over its bare copy's | 0.94 | 0.64 | 0.86 | 0.98 | 0.75 |
| An operation: p50 / p99 / longest, ms | 12 / 153 / **61,209** | 15 / 157 / 885 | 16 / 174 / 1,911 | 14 / 93 / 614 | 14 / 106 / 867 |
| The same before the drain | 13 / 178 / 7,529 | 14 / 108 / 577 | 15 / 112 / 355 | 16 / 91 / 427 | 14 / 87 / 384 |
| Pairs of VMs that stayed on one host | 64% | | | | |
| Why the last was last: its stolen CPU time; its rate and its bare copy's, MiB/s | 59%; 23 and 29 | 59%; 4 and 25 | 12%; 58 and 116, not traced | 50%; 55 and 172 | 47%; 35 and 42 |

- **The median source now sends at its bare copy's rate,** and ends at 1.1 to 1.4 times the limit, against 1.6 in 0.6.0. That ratio is flattered: a bare copy has one destination, and a source has up to 16.
- **The runs found a regression of minutes in the latency tail,** from the limit on late streams. It is repaired in the last two columns.
- A run that also added a quarter of the noise in each round of the page rate took 79 s for half of the sources and 167 for 90%, with 23% stolen. It showed no gain, and was dropped.
- **The tail is still the sick sources.** The limit sums all pairs, and ignores that one source's own cut is tighter: the slowest pair's bare copy would have taken longer than each drain that ended.
  Which machines are sick changes within a minute, so a bare copy before the drain does not predict it.

What stands in the way is the CPU of a source that loses half of it: 17 to 21% of its cores are idle, and most of the rest goes to the tunnel. Only fewer packets or bytes would shorten that tail.

## The question for the run at full size

All runs so far moved a tenth of the memory. Do 1,600 guests of 2 GiB drain within the 30 minutes that Relay allows, and what fails or slows down only at that size: attempts that last minutes, destinations that
fill to 90%, memory that a machine has never touched, or a scheduler with 115 sources? A machine holds 28 GiB of guests, so it takes 115 sources and 127 destinations. Six machines first show whether
that much fits, and how long filling it takes.

## The rack at full size

`scenarios/rack-3200gib.toml` at commit 202f3edd, without LTO, with random bytes. One run on 256 machines: 242 hosts with 8 cores, 13 backend hosts with 4, and etcd. **All 3,200 GiB moved in 377 s, and P1 to P4 held**
over 917 million operations. P5 did not, as it did not before the drain.

| | |
| --- | --- |
| The drain | 377 s, which is **2.6** times its limit. Relay allows 1,800 |
| The limit | 145 s: 3,200 GiB over the 22,652 MiB/s that bare TCP carried on the 115 pairs at once, beside the same traffic |
| First attempt started: half / 90% / last | 0.5 / 0.8 / 1.2 s |
| Source empty: first / half / 90% / last | 113 / 168 / 203 / 377 s. So half ended at 1.16 times the limit, and 90% at 1.4 |
| Sources' time up to the 90% | 81% first copies, 0.1% later rounds, 1.4% cancelled attempts, 17% waiting for other sources, 0.3% all else |
| Sources' cores | 4% page threads, 4% the rest of the daemon, 15% the tunnel and kernel, 14% stolen, 64% idle. No disk |
| The median source's rate | 0.86 of its bare copy's |
| Attempts | 1,600 completed; the scheduler cancelled 207, which had sent 37 GiB; 9 others failed |
| An operation: p50 / p99 / longest | 23 / 331 / **41,588** ms; before the drain, 22 / 241 / 922 |
| Blackout: p50 / p99 / longest | 9 / 96 / 212 ms |
| Why the last were last | Slower machines: the last lost 49% of its CPU time, and the three before it 24 to 38%. A bare copy from two such sources during the drain added 64 and 136 MiB/s, and raised their pings to about 80 and 25 ms |

Nothing depended on the size: the hosts' overhead stayed under 310 MiB, and destinations that were 90% full refused two attempts. The run found three bugs.

- One stream from a healthy backend fell 41 s behind, at about 0.5 MB/s, while its oldest unacknowledged operation stayed young. It was not traced on the machines.
- The report blamed a slow destination for four of the five last sources, which were slow toward all of theirs.
- `bench` refused to start, since it charged a source's machine for guests that arrive elsewhere.

Two sources alone, with one path each, sent 206 MiB/s where a bare copy sent 333. The bare copy raised a ping's median from 2.5 to 14 ms, and the drain raised it to 3.3. That is what pacing trades on this network.

## The question for the fifth run

Since then the [rule for late streams](late-streams.md) was replaced (8f44c2b0), peers' writes are streamed or staged (3c96e743, 66af0684), and probes and acknowledgments take fewer packets.
Does any stream still fall seconds behind on noisy machines, do P1 to P4 hold, and does the drain end within 1.5 times its limit? The stream that fell behind needed real machines' noise,
and the 94 are the fewest that give each host of the rack its own.

## The new rule for late streams

`scenarios/rack-8gib.toml` at commit 3726602d, without LTO, with a warm-up of 40 s. The two runs used the same 94 machines in the order of the columns, one run each.
**P1 to P4 held** over 340 and 290 million operations. P5 did not, as it did not before either drain.

| | random bytes | real memory |
| --- | --- | --- |
| The drain, s | 109 | 87 |
| The limit, s; bare MiB/s | 44; 7,486 | 45; 7,223 |
| The drain over its limit | **2.5** | **1.9** |
| The slowest pair's 8 GiB at its own bare rate, s | 200 | 152 |
| First attempt started: half / 90% / last, s | 0.2 / 0.2 / 0.3 | 0.1 / 0.2 / 0.3 |
| Every page sent once | 57 / 74 / 109 | 32 / 40 / 87 |
| Source empty: first / half / 90% / last, s | 33 / 57 / 74 / 109 | 19 / 32 / 40 / 87 |
| Sources' time up to the 90%: first copies; waiting for other sources; all else | 79%; 21%; 0.4% | 81%; 18%; 1% |
| Sending time that the path's rate limited; the link's | 73%; 23% | 80%; 17% |
| Sources' cores: page threads, the rest of the daemon, tunnel and kernel, stolen, idle | 3, 9, 33, 9, 46% | 3, 31, 31, 9, 27% |
| Disk | none | none |
| The median source's wire rate over its bare copy's | 0.77 | 0.70 |
| Wire bytes over guest bytes | 1.00 | 0.51 |
| Attempts: completed; aborted by the source; cancelled | 1,600; 1; 1 | 1,600; 3; 3 |
| An operation: p50 / p99 / longest, ms | 10 / 59 / 451 | 9 / 64 / 363 |
| The same before the drain | 8 / 60 / 395 | 7 / 51 / 234 |
| A ring's round trip: p50 / p99 / longest, ms | 21 / 114 / 1,199 | 19 / 123 / 2,216 |
| Stall p50 / p99, ms; its baseline | 35 / 147; 26 / 159 | 37 / 168; 21 / 123 |
| Blackout: p50 / p99 / longest, ms | 9 / 77 / 135 | 10 / 84 / 158 |
| Pairs of VMs that stayed on one host | 85% | 89% |
| Why the last was last: its stolen CPU time; its rate and its bare copy's, MiB/s | A slower machine: 45%; 76 and 41 | The same machine: 47%; 45 and 62 |

- **No stream fell seconds behind,** although one source lost almost half of its CPU time. That does not prove the 41 s repaired: the old rule's last two runs at this size also stayed under a second,
  on machines that lost more CPU time, and the full size was not run again.
- **The drain misses 1.5 times its limit,** and the ratios are slightly worse than the last 2.3 and 1.7. The times are shorter, but so is the limit, and 0.6.0 did not run on these machines. Single runs on different machines show neither a gain nor a regression.
- **With real memory one machine is the whole miss.** The other 39 sources ended within 45 s, which is the limit of the raw bytes.
- **With random bytes healthy sources miss too:** half ended at 1.3 times the limit, and 90% at 1.7. The fourth last lost 3% of its CPU time, and sent 107 MiB/s to one destination that lost 1%.
  Its bare copy had 370, toward another machine. The second last took 101 s with 18% stolen, and sent 81 MiB/s to one destination for 97 s. Neither was traced.
- The longest ring round trips were not traced. One takes three network round trips, and a request that finds its ring full counts from the start of that backlog.
- The report blamed a destination for the last source in both runs. Commit 496aa0ec changes that rule, and has not run on these machines.

What stands in the way is the CPU of the source that loses half of it, of whose cores 11 to 20% were idle, and then the path's rate, which limits three quarters of the sending time.

## The question for the second trace

Why does a healthy source send at 0.6 to 0.8 of a bare copy: its rate, its window, its page threads, or the holds for handoffs? What does a bare copy reach with several partners, and on a source that
loses CPU time, and what does it do to the round trip? One machine has neither the tunnel nor the noise. Twenty-four machines are enough: ten sources, ten destinations, three backend hosts and etcd.

[late-hosts.md](late-hosts.md) has the answer.

## The questions for the final runs

On the 94 machines: what is the final code's table with random bytes and with real memory, now that a late source's rate grows faster? Do P1 to P4 hold, and what does it cost, when a quarter of the destinations die at the peak?
The 94 are the fewest that give each host of the rack its own.

At full size: does the final code still leave a stream 41 s behind, as 202f3edd did, and what is its table? That backlog has appeared only on the 256 machines, which are the fewest that hold 3,200 GiB twice.

## The final code on 94 machines

`scenarios/rack-8gib.toml` at commit ae988532, with LTO and a warm-up of 40 s. The three runs used the same machines in the order of the columns, one run each. In the third, the hosts form eight racks of ten,
and one of the four destination racks is killed 20 s into the drain, and fenced 1 s later. **P1 to P4 held** over 289, 253 and 256 million operations. P5 did not. It held before the first drain, and not before the others.

| | random bytes | real memory | random bytes, and a rack dies |
| --- | --- | --- | --- |
| The drain, s | 86 | 71 | 73 |
| The limit, s; bare MiB/s | 33; 10,008 | 37; 8,785 | 35; 9,294, with all racks |
| The drain over its limit | **2.6** | **1.9** | **2.1** |
| The slowest pair's 8 GiB at its own bare rate, s | 76 | 83 | 102 |
| First attempt started: half / 90% / last, s | 0.1 / 0.2 / 0.2 | 0.1 / 0.2 / 0.5 | 0.2 / 0.3 / 0.4 |
| Every page sent once | 52 / 60 / 86 | 34 / 38 / 71 | 58 / 69 / 73 |
| Source empty: first / half / 90% / last, s | 30 / 52 / 60 / 86 | 25 / 34 / 38 / 71 | 44 / 58 / 69 / 73 |
| Sources' time up to the 90%: first copies; waiting for other sources; all else | 86%; 13%; 0.7% | 86%; 13%; 1% | 83%; 15%; 1.6% |
| Sending time that the path's rate limited; the link's | 52%; 42% | 55%; 36% | 68%; 29% |
| Sources' cores: page threads, the rest of the daemon, tunnel and kernel, stolen, idle | 4, 9, 35, 5, 47% | 3, 30, 30, 9, 27% | 4, 9, 34, 5, 48% |
| Disk | none | none | none |
| The median source's wire rate over its bare copy's | 0.67 | 0.52 | 0.62 |
| Wire bytes over guest bytes | 1.01 | 0.46 | 1.01 |
| Attempts: completed; cancelled; other failures | 1,600; 8; 3 | 1,600; 0; 1 | 1,600; 7; 34, of which 32 met the dead rack |
| An operation: p50 / p99 / longest, ms | 9 / 62 / 410 | 9 / 89 / 1,012 | 10 / 55 / 372 |
| The same before the drain | 7 / 27 / 127 | 8 / 54 / 245 | 8 / 47 / 242 |
| A ring's round trip: p50 / p99 / longest, ms | 21 / 121 / 2,551 | 21 / 162 / 7,018 | 23 / 102 / 460 |
| Stall p50 / p99, ms; its baseline | 31 / 167; 18 / 54 | 43 / 232; 26 / 117 | 32 / 149; 20 / 109 |
| Blackout: p50 / p99 / longest, ms | 9 / 71 / 184 | 10 / 95 / 316 | 11 / 69 / 204 |
| Pairs of VMs that stayed on one host | 97% | 99% | 74% |
| Why the last was last: its stolen CPU time; its wire rate and its bare copy's, MiB/s | A slower machine: 41%; 96 and 108 | A slower machine: 49%; 52 and 99 | A slow path: 4%; 113 and 102 |

- **The drain misses 1.5 times its limit.** It is shorter than the last 109 and 87 s, but so is the limit. Single runs on different machines show no gain in the ratio.
- **One machine is the tail in the first two runs.** The other 39 sources ended within 64 and 42 s. The last one sent 96 and 52 MiB/s, where the last runs' sent 76 and 45 with about as much stolen.
- **With random bytes the median source alone takes 1.6 times the limit.** It sends 156 MiB/s, against 144 before, on machines whose bare copies are a third faster. [late-hosts.md](late-hosts.md) shows what holds it there.
- **The dead rack cost the median source about 6 s,** and 3.3 GiB of copies. The 86 VMs that had already arrived there died with it, and were reported lost. No other VM was, none of them had a live copy,
  and the 5.5 million operations that failed were all explained by the fault. That run was shorter than the first because it had no sick source.

## The final code at full size

`scenarios/rack-3200gib.toml` at commit ae988532, with LTO and random bytes. One run on 256 machines as before, with a timeout of 9 minutes in place of 30, to bound its cost. **That timeout ended the drain with one VM left.**
These machines lost more CPU time than the last ones, and their bare copies carried 0.61 as much. **P1 to P4 held** over 1,288 million operations, and all 1,613 VMs ran at the end. P5 did not, as it did not before the drain.

| | |
| --- | --- |
| The drain | 1,599 of 1,600 VMs after 540 s, which is **over 2.3** times its limit. Relay allows 1,800 |
| The limit | 236 s: 3,200 GiB over the 13,890 MiB/s that bare TCP carried on the 115 pairs at once, beside the same traffic |
| First attempt started: half / 90% / last | 0.8 / 1.6 / 3.5 s |
| Source empty: first / half / 90% / second last | 159 / 250 / 361 / 465 s. So half ended at 1.06 times the limit, and 90% at 1.5 |
| Sources' time up to the 90% | 70% first copies, 0.2% later rounds, 1.1% failed attempts, 29% waiting for other sources, 0.3% all else |
| Sources' cores | 3% page threads, 4% the rest of the daemon, 14% the tunnel and kernel, 22% stolen, 58% idle. No disk |
| The median source's rate | 0.97 of its bare copy's |
| Attempts | 1,599 completed; 433 were cancelled, which had sent 23 GiB; 15 others failed, 12 of them after the whole copy, since a peer's host had not connected to the destination |
| An operation: p50 / p99 / longest | 31 / 250 / **305,819** ms; before the drain, 35 / 224 / 573 |
| A ring's round trip: p50 / p99 / longest | 66 / 457 / 327,038 ms |
| Blackout: p50 / p99 / longest | 13 / 122 / 203 ms |
| Pairs of VMs that stayed on one host | 48% |
| Why the last were last | Slower machines: the last three lost 32, 23 and 51% of their CPU time. The last sent 50 MiB/s, and its bare copy 34. The fourth last had a slow destination |

**The answer is yes: a stream still falls behind with no fault,** this time for 306 s. It ran from a backend to a guest that had moved about 20 s before the backlog began.

- The figure is [how long the sender's queue stayed non-empty](long-waits.md#operations), and only bounds one call's wait. The backlog ended 0.3 s after the traffic stopped, so it was short by then. Its length before that is unknown.
- The backend's host lost 2 to 12% of its CPU time, and its loop used a third of a core. A host logs an operation's age only when a stall starts, so the ages during this one are unknown.
- The cause was **not traced**. The guest's new host reported a stall of 225 ms toward that backend after the move.

### The backlog was not reproduced

**Measured.** The backend's host, b8, had a send older than 200 ms toward the guest's new host in every sample, one a second, for 325 s. That stall began within 2 s of the move, on a stream to another guest.
b8 had a second stall of 186 s toward another host, which began 51 s after the last VM arrived there. Both ended when the traffic stopped. The longest of the other 17,571 logged stalls took 16 s.
Both paths were slow in the other direction too: b8 was the peer in 13 of the first host's 43 stalls, and in 36 of the second's 79. The logged age can be up to twice the real one.

**Inferred.** The cause lies in a link's state or its path, and the second stall suggests that it needs no migration.

**Tried.** The guess was that a late stream's guaranteed rate, which is fixed when the link's first stream becomes late, is too low after more VMs arrive. Two simulated hosts ran four open-loop streams of 0.5 to 2 MB/s each,
with `HostNoise`, for 60 s after a delay of 0.4 or 2 s. In half of the runs the load quadrupled at that delay. Each of 800 drawn settings ran four times.

| base round trip; loss each way | the longest series of stalled samples, s |
| --- | --- |
| 0.3 to 36 ms; up to 3% | 8 |
| 4 to 30 ms; 5% | 6 |
| 4 to 30 ms; 10% | 15 |
| 4 to 30 ms; 15 or 20% | 48 |
| 60 ms; 5% | 42 |
| 60 ms; 10 to 20% | 60, the whole run |

The rise in load made no clear difference. Without the limit on late streams, the run of 42 s stalled for 8 s, but seven of the eight worst settings still stalled throughout. So heavy loss on a long path gives a lasting stall,
but nothing shows that the real paths had such loss. The runs had no migration, reads, rate limit or saturated receiver. The next real run should log each stalled link's loss, round trip, congestion limit and late streams' limit.
