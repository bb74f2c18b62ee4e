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

## Version 0.5.0

Commit `2a041be`, three alternating runs on a Zen 3, in ms. The outer host withheld 5.1, 2.5 and 0.5 s in its runs, and at most 0.4 s in the baseline's.

| | | baseline | `2a041be` |
| --- | --- | --- | --- |
| `quarter-rack` | stall p99 (baseline overstated) | 7.1, 7.3, 7.6 | 2.1, 1.8, 1.7 |
| | blackout p99 | 2.1, 2.1, 1.9 | 1.1, 0.94, 0.96 |
| | peer latency p99 | 4.5, 4.5, 4.3 | 1.1, 1.0, 1.0 |
| | CPU per operation, µs | 12.0, 12.1, 11.9 | 11.8, 11.0, 11.2 |
| `rack-drain` | stall p99 | | 39, 43, 32 |
| | longest operation | | 119, 129, 130 |
| | drain, s | | 12.05, 12.3, 11.8 |

`rack-drain` is more than twice as slow at its p99 as in 0.4.0's series above. Alternating with 0.4.0, `single-vm` copied at 6.2, 6.6 and 5.8 GiB/s
against 8.7, 9.3 and 8.4. Neither regression was traced in these runs.

Commit `5fd880b` ran two more series on a Zen 3. In the one against the baseline, its steal time was 19, 3.4 and 1.9 s, and the baseline's at most 2.2.

| `quarter-rack` | baseline | `5fd880b` |
| --- | --- | --- |
| stall p50 | 5.0, 5.1, 5.2 | 1.7, 1.2, 1.1 |
| stall p99 (baseline overstated) | 8.7, 7.6, 7.6 | 4.4, 2.9, 2.2 |
| stall p99 with no migration | 3.0, 3.3, 2.8 | 4.9, 4.3, 1.3 |
| blackout p99 | 2.6, 2.5, 2.2 | 2.2, 1.3, 1.1 |
| peer latency p99 | 5.0, 5.2, 5.3 | 1.6, 1.2, 1.1 |
| longest operation | 12, 11, 10 | 18, 5.9, 6.6 |
| drain, s | 10.1, 10.0, 10.0 | 10.3, 10.4, 10.3 |
| CPU per operation, µs | 12.4, 12.3, 12.3 | 12.5, 12.8, 12.6 |

The other alternated with 0.4.0. Its third `rack-drain` exceeded the 200 ms bound and exited with status 3, with no violation. Steal time was recorded for each pass, not for each row.

| | | 0.4.0 | `5fd880b` |
| --- | --- | --- | --- |
| whole pass | duration, s | 76, 65, 64 | 383, 379, 394 |
| | steal time, s | 5.8, 2.2, 0.4 | 15, 2.8, 223 |
| `fabric` | stall p99 | 27, 15, 13 | 6.3, 3.6, 4.9 |
| | blackout p99 | 7.5, 9.4, 8.8 | 1.9, 1.4, 1.7 |
| `fabric-uplink` | stall p99 | 79, 19, 19 | 2.8, 6.9, 4.3 |
| | blackout p99 | 11, 12, 12 | 1.4, 1.9, 1.3 |
| `rack-drain` | stall p99 | 26, 16, 15 | 30.1, 24, 180 |
| | blackout p99 | 7.2, 5.9, 5.2 | 16, 13, 69 |
| | longest operation | 70, 34, 46 | 43, 37, 280 |
| | drain, s | 10.6, 10.4, 10.4 | 12.5, 11.3, 18.5 |
| `single-vm` | GiB/s | 8.8, 8.6, 8.8 | 6.5, 5.6, 4.3 |

At `2a041be`, the two fabric rows had median blackouts of 3.3 and 3.6 at p99, and stalls of 4.2 and 2.9. The blackout has halved, and the stall's increase is within this series' range.

## The full table of version 0.4.0

The **first** machine is a Zen 3 and the **second** a Zen 5, each with 32 cores. Hosts talk over loopback with TLS, and no run had a violation.
The **noise floor** is the stall's p99 with no migration. Destinations touched their memory before the timed steps, which that version's `cutoverd` could not.
In a series in which the outer host withheld up to half of the CPU time, the stall p99 was 3 to 76 ms in `quarter-rack` and 28 to 397 in `rack-drain`,
which broke the 200 ms bound in two runs of four. Version 0.3.0 did so in three.

### Switchover

Times are in milliseconds, on the first machine, at commit ae6c4b7. The racks and the storms ran four times, and the other rows three times.

| scenario | figure | median | worst | target | result |
| --- | --- | --- | --- | --- | --- |
| `quarter-rack`: 24 hosts, 400 VMs in flight | stall p50 | 0.88 | 0.93 | | |
| | stall p99; the noise floor is 1.3 | 1.8 | 2.9 | 2, or 1.5 × the run's noise floor | met in three runs; 5% over in one |
| | blackout p99 | 0.67 | 0.75 | 2 | met |
| | longest operation | 5.7 | 8.4 | 20 | met |
| `rack-drain`: 93 hosts, 1,600 VMs in flight | stall p50 | 10.1 | 10.3 | | |
| | stall p99; the noise floor is 8.0 | 16.2 | 16.9 | 20 | met |
| | blackout p99 | 5.6 | 5.9 | 20 | met |
| | longest operation | 35 | 41 | 50 | met |
| | drain; the link's floor is 10 s | 10.4 s | 10.4 s | 12 s | met |
| `backend-storm`: 5,000 of a backend's channels move | bystander p99 in the worst second, over its baseline of 0.60 | 1.18× | 1.29× | 1.25× | met in two runs; 2 and 3% over in two |
| | longest bystander operation | 1.7 | 2.6 | 5 | met |
| | stall p99 | 2.8 | 4.0 | | |
| | drain | 0.31 s | 0.32 s | | |
| `backend-storm-50000` | bystander p99, over its baseline of 0.84 | 1.6× | 1.74× | 2× | met |
| | longest bystander operation | 2.5 | 2.8 | 5 | met |
| | stall p99 | 2.8 | 4.1 | | |
| `backend-migrates`: 5,000 channels, five moves | stall max | 1.4 | 1.5 | 5 | met |
| | blackout max | 0.37 | 0.51 | | |
| `heavy-precopy`, onto two destinations | stall max | 3.3 | 4.7 | 5 | met |
| | blackout max | 3.8 | 4.7 | 10 | met |
| | guest progress ratio | 1.0 | 0.999 | 0.95 | met |
| `host-drain-2gib` | drain; the link's floor is 68.7 s | 69.0 s | 69.0 s | 74 s | met |
| | blackout p99, which is the worst of 40 | 0.30 | 0.38 | 1 | met |
| | stall p50 | 0.26 | 0.28 | | |
| | stall p99; the noise floor is 0.42 | 1.9 | 2.6 | 2 | met in two runs; 30% over in one |
| `repeated-moves`: nine moves, on a busy outer host | blackout p50 | 0.22 | 0.85 | | |
| | with 10 × the channels | 1.1× | 1.97× | 2× | met |
| | with 10 × the memory | 1.3× | 1.8× | 2× | met |

**These rows missed in another series** of three runs, in the first two of which the outer host withheld 54 to 323 s of CPU time. `host-drain-2gib` had stalls of 27, 28 and 2.1 ms, blackouts of 3.4, 3.4 and
0.5, and once took 88 s. `heavy-precopy` had stalls of 9 s, 10 ms and 7.9 ms, and the last of those, on a quiet host, is not explained. In its first run the hosts were already 13 s behind their traffic before the drain.
`backend-migrates` had 13, 5.3 and 1.7 ms. None had a violation.

Neither rack throttles a guest, and a host of `rack-drain` needs 43 MiB beyond its guests' memory. `repeated-moves` keeps the VM's
traffic and dirty rate as it grows.

### One VM against QEMU

`single-vm` alternates with `tools/qemu_baseline.py`, on the second machine. Each moves one 2 GiB guest that dirties 250 MiB/s. QEMU is
10.0.2 from bookworm-backports, with 8 multifd channels and a 1 ms downtime limit. Cells give the median, and the worst run in parentheses.

| | | Cutover | QEMU | gain | target | result |
| --- | --- | --- | --- | --- | --- | --- |
| TLS | GiB/s | 13.8 (11.9) | 2.6 (2.3) | 5.3× (4.5×) | 3× | met |
| | CPU s/GiB, both ends | 0.97 (1.07) | 5.2 (5.8) | 5.5× (4.6×) | 3× | met |
| | blackout, ms | 0.18 (0.21) | 3.5 (11.8) | 23× (16×) | 5× | met |
| plaintext | GiB/s | 19.7 (19.3) | 13.1 (12.4) | 1.5× (1.4×) | | |
| | CPU s/GiB, both ends | 0.37 (0.38) | 0.71 (0.77) | 1.91× (1.82×) | 2× | **missed** by 5%; met in one run |
| | blackout, ms | 0.14 (0.16) | 2.0 (2.0) | 14× (12×) | 2× | met |

The gains also depend on the processor: in [four pairs of version 0.3.0 on the first machine](page-transfer.md#plaintext-against-qemu),
the CPU gain was 2.6 to 3.3 with TLS and 1.9 to 2.1 without.

A gain is computed for each pair of runs, and both sides count GiB of guest memory. The two jobs differ:

- QEMU runs a real guest under TCG, tracks its stores through the emulated MMU, and moves vCPU and device state. Cutover's guest marks
  its own dirty pages and has no such state, which favours its blackout.
- Cutover carries 60 live channels. Its time includes the drain's planning, the directory's writes and the TLS handshakes.
- QEMU encrypts with GnuTLS and a pre-shared key, and Cutover with OpenSSL, certificates and [a faster AES-GCM](cipher.md).

### One pair of hosts, and the API

| figure | machine | median | worst | target | result |
| --- | --- | --- | --- | --- | --- |
| acknowledged notifications per second and core, saturated | first | 11.5 million | 10.3 million | 5 million | met |
| a lone notification, 87 to 105 µs, over a bare UDP round trip; two runs | a fresh one | 1.0× | 1.02× | 1.5× | met |
| the same with both ends on one core, 48 µs over 20 µs | first | 2.4× | 2.6× | | |
| CPU per operation with 750 links, 13 to 16 µs, over bare UDP; two runs | a fresh one | 2.1× | 2.4× | 1.5× | **missed** |
| the same over bare UDP with DTLS | a fresh one | 1.3× | 1.3× | | |
| CPU use of an idle host | second | 0.08% of a core | 0.08% | 1% | met |

Each end has a core unless the row says otherwise. The sending host [polls](batching.md#a-lone-operation) for its acknowledgment and the bare sender sleeps.

These medians are from the second machine, with eight hosts and three etcd members. The two marked * are from before version 0.2.0.

| operation | time |
| --- | --- |
| `cutover cluster up` ([larger clusters](cluster-start.md)) | 0.4 s |
| an empty RPC; a guest's `notify` to another host | 0.29 and 0.48 ms |
| `cutover guest`: its start, and each line | 75 and 0.3 ms * |
| create one VM | 3.5 ms |
| create 80,000 VMs, from 128 clients that name the host; from 16 that look it up | 8.8 s; 45 s in one run * |
| `cutover vm list` with 80,000 VMs | 1.1 s |

### What limits each row

`./dev bench` measures each floor beside its row. The two **midpoint** rows run a rack's traffic as it is spread half-way through the drain,
with no migration, so their noise floor is the least that the drain's stall can be. The **roofline** rows use bare sockets.

| row | floor | what is above it |
| --- | --- | --- |
| `quarter-rack` | 1.1 ms (1.09 to 1.16) for the same traffic over bare UDP | The p99 is about the [longest delay of any backend's host](stall-tail.md) in the drain, on top of up to three batches |
| `rack-drain` | 11 ms (9.7 to 14) at the midpoint, in version 0.3.0 | Hosts share the cores, so they [batch](batching.md) for 2 to 3 ms, and an operation waits for up to three batches |
| `backend-storm` | 1.08× (1.03 to 1.13) for a backend that only shares the machine with the storm, in version 0.3.0 | 0.06 ms. The backend's loop has more peers to send to while its guests move |
| `host-drain-2gib` | 0.64 ms (0.50 to 0.88) for the worst of 40 windows of bare UDP beside a bare copy, with under 0.5 s withheld by the outer host. An earlier series on the second machine had 2.9 (1.8 to 2.9) | The three runs had 0.45, 1.9 and 2.6 ms, with 0.4, 0.8 and 2.1 s withheld. In earlier traces, the long waits were [for an idle virtual core or behind kernel workers](copy-interference.md#what-remains) |
| QEMU, CPU in plaintext | A bare copy took 0.39 CPU s/GiB a quarter of an hour after those runs, against a target of 0.35 | Nothing measurable: the migration took 0.37 |
| QEMU, CPU with TLS on the first machine | Bare AES-GCM over TCP takes 1.44, against a target of 1.5 to 2.1 | 0.3 to 0.5, mostly OpenSSL's [copies and record layer](cipher.md#the-copies-around-the-cipher) |
| lone notification on one core | A bare DTLS round trip takes 32 µs on the first machine, which is 1.6× by itself | 16 µs for the protocol, the guest and the poll |

## The full table of version 0.5.0

Unless a section says otherwise, cells give the median of three runs, with the worst in parentheses, and times are in ms.
The next two sections measure commit 5fd880b on an otherwise idle VM with 32 Zen 3 cores and Linux 6.18, alternating with 0.4.0.
Its steal time was 15, 3 and **223** CPU seconds in the three passes over the rows, and at most 6 in the shorter passes of 0.4.0. The third pass has most of the worst runs.
Guests run in-loop, with TLS. No run had a violation, but `rack-drain` exceeded the 200 ms bound in the third pass.

### A drain on kernel queues

`tools/fabric.py` gives each host a network namespace, its own cores and a 10 Gbit/s link with a 4 MiB tail-drop queue.
Four hosts drain 160 guests of 128 MiB onto four others, with default settings.

The target is an **invisible** drain: stall p50 within 3× the baseline's; stall p99 within 5 ms, or 2× the baseline's if higher; blackout p99 within 2 ms;
peer latency within 1.5× the warm-up's at p50 and 3× at p99; no aborted attempt. **Five of the nine rows meet all of it by their medians, and only `fabric-1gbit` in every run.**
Bold marks a median that misses. No attempt was aborted. Version 0.5.0 exceeded the limits on stall p50 (one row) and peer latency (three rows) only in the third pass.

| row | stall p50 | stall p99 | baseline p99 | blackout p99 | drain, s | drain's target |
| --- | --- | --- | --- | --- | --- | --- |
| `fabric` | 1.3 (1.4) | 4.9 (6.3) | 1.2 | 1.7 (1.9) | 6.0 (6.2) | 6.5 s |
| the same in 0.4.0 | **5.6** (5.9) | **15** (27) | 0.81 | **8.8** (9.4) | 5.2 (5.4) | |
| `fabric-uplink`: 10 Gbit/s a rack | 1.2 (1.3) | 4.3 (6.9) | 1.1 | 1.4 (1.9) | 22.1 (22.4) | 24 s |
| the same in 0.4.0 | **12** (12) | **19** (79) | 0.70 | **12** (12) | 19.0 (19.2) | |
| `fabric-shallow`: that uplink, 512 KiB queues | 1.3 (1.5) | **5.2** (12) | 1.1 | 1.9 (1.9) | 22.1 (22.2) | 24 s |
| `fabric-deep-bbr`: that uplink, 32 MiB, BBR | 1.3 (1.4) | 4.4 (5.5) | 1.3 | 1.3 (1.4) | 21.0 (21.1) | 24 s |
| `fabric-40-in-flight`: that uplink | 1.3 (1.7) | **5.2** (6.8) | 1.4 | 1.5 (2.04) | 22.0 (22.3) | 24 s |
| `fabric-incast`: one destination | 1.3 (1.4) | 2.9 (12) | 1.1 | 1.4 (3.4) | 20.8 (22.1) | 80% of the link: 83% |
| `fabric-jumbo`: MTU 9000 | 1.3 (2.5) | 3.7 (30) | 1.4 | **2.3** (8.5) | 5.6 (8.7) | 80%: **77%** |
| `fabric-1gbit`: 32 MiB guests | 1.2 (1.4) | 3.1 (3.2) | 1.5 | 0.99 (1.2) | 13.4 (13.5) | 80%: 80.5% |
| `fabric-slow-host`: a 1 Gbit/s destination | 1.6 (3.4) | 4.3 (13) | 1.2 | **2.6** (4.0) | 8.4 (8.5) | 9 s |

| figure | 0.5.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| `fabric`: CPU per operation, µs | **10.7** (10.8) | 22.0 (22.3) | 10: **missed** |
| `fabric`: the warm-up's latency p99 | 0.93 (0.93) | 0.57 (0.60) | 1: met |
| `fabric-faults`: longest healthy operation | 24 (33) | | 25: met in two runs |
| `fabric-heavy-traffic`, at ten times the traffic: stall p99, on a baseline of 1.7 | 6.2 (13) | | 10: met in two runs |

Against 0.4.0, drains take 15 to 16% longer, and the baseline's p50 is 0.9 ms instead of 0.5 to 0.6.

### Loopback

| scenario | stall p50 | stall p99 | baseline p99 | blackout p99 | longest operation | drain, s |
| --- | --- | --- | --- | --- | --- | --- |
| `quarter-rack`: 24 hosts, 400 VMs | 1.2 (1.7) | 2.9 (4.4) | 4.3 | 1.3 (2.2) | 6.6 (18) | 10.3 (10.4) |
| its targets | | 2, or 1.5× the baseline | | 2 | 20 | |
| `rack-drain`: 93 hosts, 1,600 VMs, which saturate the machine | 18 (45) | **30.1** (180) | 9.8 | 16 (69) | 43 (280) | **12.5** (18.5) |
| the same in 0.4.0 | 10 (12) | 16 (26) | 7.7 | 5.9 (7.2) | 46 (70) | 10.4 (10.6) |
| its targets | | 20 | | 20 | 50 | 12 |

`quarter-rack` is a separate series, with 19, 3 and 2 s of steal time. Its stall p99 meets the target in the two runs whose baseline exceeds 4 ms, and misses in the third: 2.2 on a baseline of 1.3.

`rack-drain` has **regressed** from 0.4.0 in stall, blackout and drain time.

| `single-vm`: 2 GiB, dirtying 250 MiB/s | GiB/s | CPU s/GiB, both ends | blackout |
| --- | --- | --- | --- |
| 0.5.0, which is **36% slower** | 5.6 (4.3) | 1.94 (2.26) | 0.41 (0.42) |
| 0.4.0 | 8.8 (8.6) | 1.76 (1.91) | 0.12 (0.12) |

The traced cause is slow start: a new destination starts at 33 MB/s, and needs about 40 ms to reach loopback's rate. The medians differ by 130 ms a move, and the remainder is not traced.

### The streaming guest API

One client notifies VMs on another host (`guest_stream_benchmark`), on the machine of the native guests below. The target is 500,000 a second at under 5 µs.

| 4,096 calls in flight | notifications per second | both hosts' CPU for each, µs | a bare gRPC stream |
| --- | --- | --- | --- |
| one peer | 2.6 million (2.3) | 0.72 (0.83) | 7.1 million |
| 60 peers, `allow_reordering` | 2.7 million (2.3) | 0.71 (0.81) | 7.1 million |
| 60 peers in strict order: **missed** | 7,400 (6,100) | 228 (276) | 6,900, one call at a time |

In strict order, each change of peer waits for the last one's acknowledgment, so the rate is one notification per round trip.

### Metrics

The send latency histogram takes 0.3 to 0.7% of the host threads' `perf` samples on a busy machine, at up to saturation. The target is 2%.

### Native guests

The machine is an idle VM with 32 Intel Xeon cores and Linux 7.3. The row `fabric-native` runs under `cutoverd-bench`, and
the last four cases are `tools/native_benchmark.py` under `cutoverd`.

| case | measured | reference | target |
| --- | --- | --- | --- |
| `fabric-native`, 10 Gbit/s uplink: stall p50 over the baseline's | 1.3× (1.5) | baseline: 2.1 | 3×: met |
| its stall p99 over the baseline's | 1.7× (**2.6**) | baseline: 7.4 | 2×: met in two runs |
| its blackout p99 | 4.3 (**8.2**) | | 5: met in two runs |
| its drain, s, with all traffic carried | 27.5 (28.1) | the uplink: 17.5 | |
| speed kept at 250 MiB/s, copied at 10 Gbit/s, four moves | 95.5% (95.0) | | 90%: met |
| blackout of a guest that outruns 1 Gbit/s, four moves | 2.1 (3.5) | | 10: met |
| block example across hosts: IOPS | 174,000 (164,000) | | 100,000: met |
| its longest request across a move, 18 moves | 3.2 (9.4) | no move: 1.7 (4.2) | 10: met |

### Against QEMU on loopback

The rows `qemu-native` and `qemu-tls` ran with version 0.5.0, on an idle VM with 32 Intel Xeon cores and Linux 7.3.

| `single-vm` | GiB/s | CPU s/GiB, both ends | blackout |
| --- | --- | --- | --- |
| native | 5.5 (5.4) | 1.48 (1.53) | 1.5 (2.2) |
| tuned QEMU 10.0.2, with an emulated guest | 3.6 (3.5) | 3.45 (3.56) | 7.3 (8.6) |
| the gain; each target is 3× | **1.5×** | **2.3×** | 4.8× |
| in-loop (`qemu-tls`), which is the roofline | 8.8 (7.3) | 1.29 (1.49) | 0.46 (0.51) |

The in-loop roofline is itself 2.3 times QEMU's speed, and spends about a sixth of its time in slow start.

### Fleets without locality

Each row is one run on 240 machines with 4 to 8 cores, whose tunnelled network has an idle round trip of 3 ms.

| scenario | stall p99; its baseline | longest operation | longest bare ping | drain |
| --- | --- | --- | --- | --- |
| `fleet-wide-2000`: 2,160 hosts, 750 links each | 255; 89 | 1,260 | 332 | 135 s |
| the same, with a power cut and etcd's leader killed | 459; 2,697 | 30,612 | 996 | 134 s |
| `fleet-wide-full`: 240 hosts at full traffic | 286; 342 | 56,641 | 411 | 64 s |

No run had a violation, and only the 361 VMs without power were lost. **All three exceed the 200 ms bound**, and the first misses a stall of 1.5× its baseline.
The two longest operations are backlogs of a backend's stream, and the runs predate [the fixes](backlog.md) for those. One host's overhead reached 510 MiB, for an unknown reason.

### Cost per host

These are `./dev bench` rows on one VM with 32 EPYC cores, one run each unless more are listed. Overhead is resident memory outside guests, and includes 26 MiB of shared program pages.

| row | links per host | connecting, s | for each link, µs | overhead, MiB | idle CPU, % of a core |
| --- | --- | --- | --- | --- | --- |
| `fleet-size-100`: 100 hosts with 40 guests each | 84 | 0.6 | 143 | 35 | 0.23 |
| `fleet-size-200` | 176 | 2.3 | 131 | 38 | 0.27 |
| `fleet-size-400`, whose target is 20 s | 314 | 7.9, 9.2 | 126, 146 | 42 | 0.32 |
| `fleet-size-800` | 504 | 30.7 | 152 | 49 | 0.33 |
| `idle-links-100`: one backend's host | 100 | | | 34 | 0.32 |
| `idle-links-500` | 500 | | | 45 | 0.38 |
| `idle-links-1250` | 1,250 | | | 71 | 0.38 |

The target for 2,000 idle links is 100 MiB and 1% of a core. That row needs a `kernel.pid_max` of about 50,000, and was **not run**; at 36 KiB a link it would take 97 MiB.

| row, three runs | measured | target | limit |
| --- | --- | --- | --- |
| `fleet-wide-400`: largest sampled overhead, MiB | 57 (59) | 64: met | |
| its drain's longest operation | 288 (612) | 100: **missed** | The drain saturates the cores. At a quarter of the traffic and a capped copy rate (`fleet-wide-400-floor`, one run) it is 22 |
| `many-links`, on a Xeon: CPU per operation over 750 links, µs | 15.7 (16.3) | 1.5× bare UDP: **missed**, at 2.0 to 2.8× | Bare UDP takes 5.6 to 6.6, and with OpenSSL's DTLS 7.6 to 12.9, whose median is already 1.8× |

### In the simulator

Each [simulator](../docs/scenarios.md#in-the-simulator) test below overloads one resource. The targets are 80% of the capacity, and normal latency within 2 s of the end.

| overload | result | test |
| --- | --- | --- |
| 200 handshakes at once toward one host | 81% of its capacity | `HandshakeIncastTest` |
| Eleven times the look-ups that etcd serves within a read's timeout | 98% of its capacity | `LookupOverloadTest` |
| Ten times one host's packet rate | Fuller packets carry all of it; 1.7 ms afterwards, against 1.6 before | `IncastTest` |
| That host is paused for 10 s | 1.3 ms afterwards | `IncastTest` |
| A rack is cut off for 90 s | The backlog ends in 172 ms | `OverloadTest` |

With 11 MB/s on a link whose round trip wanders between 10 and 150 ms, the longest operation takes 174 ms (231 in the worst of 11 seeds). [The journal](backlog.md) has the other paths.

An earlier build ran `fleet-10000` (10,250 hosts, a quarter of the traffic) with no violation. `rack-real-size` (1,600 guests of 2 GiB, **4% of the traffic**)
drains in 143 s on a floor of 137, with a longest operation of 118 ms and 18 aborted attempts.

### One slow source on real machines

This and the next section ran on [rented machines](real-machines.md). Times are p50 / p99.

One of four sources has 140 Mbit/s and a jitter setting of 60 ms, which makes its bare round trip 62 ms. Each drains ten guests of 16 MiB.

| version | operation p99 | longest operation | drain, s |
| --- | --- | --- | --- |
| 0.5.0, three runs | 93, 95, 95 | 590, 337, 424 | 21, 19, 20 |
| 0.4.0 | 3,320 | 4,660 | 16 |
| the floor: 0.5.0 with 4 MiB guests at 2 MiB/s | 70 | 404 | |

A cut takes at least four of those round trips, so this link exceeds 200 ms even with empty queues.

### Native guests on real machines

`native-machines` moves 40 [native guests](../docs/native-guests.md) to another rack and back, on 11 machines with 2 cores. Each run completed all 80 moves with no violation and one aborted attempt.
**No run mixed processor models.** In the last, an edited `/proc/cpuinfo` hid AVX-512 on the sources, and AVX2 on one destination, which refused the guests.

| machines | stall | its baseline | blackout | longest operation | exit status |
| --- | --- | --- | --- | --- | --- |
| Zen 4 | 34 / 181 | 29 / 115 | 15 / 160 | 234 | 3 |
| Zen 4, two destinations with 450 MiB free | 30 / 73 | 19 / 50 | 20 / 61 | 127 | 0 |
| Zen 5, with differing features | 23 / 55 | 6.4 / 24 | 5.3 / 36 | 73 | 0 |

## Version 0.7.0 against 0.6.0

Commit 101e02e1, by the method of [the first comparison](first-comparison-with-060.md#method), with at most 5 s of waiting for the host. No attempt was aborted.

| scenario | stall p50 | stall p99 | blackout p99 | longest healthy operation | drain, s |
| --- | --- | --- | --- | --- | --- |
| `rack-drain` | 22 (23) | **44** (47) | **28** (28) | **68** (76) | 11.0 (11.0) |
| the same in 0.6.0 | 21 (21) | **40** (40) | **25** (26) | **62** (80) | **13.6** (14.1) |
| its targets | | 20 | 20 | 50 | 12 |
| `fabric-rack` | 1.7 (1.8) | 4.5 (7.6) | 1.9 (2.2) | 9.0 (13) | 5.7 (5.8) |
| the same in 0.6.0 | 1.4 (1.5) | 4.4 (4.6) | 1.4 (1.5) | 7.8 (9.0) | 6.1 (6.2) |
| its targets | | 5 | 2 | | 6.5 |
| `backend-storm` | 1.7 (1.8) | **5.1** (5.7) | 1.8 (2.0) | 6.1 (6.9) | 0.33 (0.33) |
| the same in 0.6.0 | 1.8 (1.8) | **6.3** (7.7) | 1.6 (1.9) | 7.0 (7.9) | 0.33 (0.34) |
| its targets | | 5 | | | |

Both racks drain sooner than in 0.6.0, and their stalls are 9 to 18% longer at p50.
One backend that sent 2 million notifications a second to 2,500 guests had a p50 of 3.0 (3.2) and a p99 of 5.7 (6.8), against 2.6 (5.4) and 5.2 (104) in 0.6.0.
