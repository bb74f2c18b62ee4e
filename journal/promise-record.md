# The promises of 0.7.0 against an independent record

A model that wrote none of the product listed the promises from the brief and the manual, and checked each against what clients and guests saw on real processes under faults.

## What the history check does not exercise

Its VMs hold 256 KiB of random data and write little, and its drains have at most two sources. So it does not aim at compression, changed blocks, forwarded or staged writes, or a scheduler's failure. Its native guests neither listen nor use duplex rings, and its hosts had one version during random faults.
`--old-hosts` closes the last gap. A second recorder, the **data record**, covers the others. It is a one-off script on `partition_harness`, and is not in the repository.

| promise | checked by |
| --- | --- |
| P1: no notification is lost | History check; rollout record. Data record: a notification after each batch of writes must be pending |
| P2: each acknowledged write is present | History check, as linearizable cells. Data record: pipelined writes of 1 to 4,096 bytes, a third of them to a few hot pages, against a model of the whole memory after each move; native pairs compare whole pages |
| P3: each close, rebind and connect counts once | History check; rollout record. Data record: a listener's counts of accepts, notifications and closes equal each client's |
| P4: one owner, and the guest is intact | All three: epochs, copies at the end, and a kill behind each loss. Data record: guests checksum each page while they change, zero, revert, map and unmap pages |
| P5: 200 ms | Counted, and not enforced: the cores were saturated |
| P6: no late effect of a command | History check |
| A drain exits with 0 only if its hosts are empty and it lost nothing; a host that is safe to reboot holds no VM | History check. Data record, with faults of the scheduler |
| A cordoned host admits no VM; a live host is never fenced; `vm list` omits no VM; the console loses no line | History check |
| A drain outlives its scheduler | Data record: up to three schedulers are killed, paused or cut off in each drain, beside a slow destination |
| A rollout patches each host once and empty, within its budget, soak and pauses, and reports its moves and losses | Rollout record, also with crashes, restores and hosts of 0.6.0 |
| A native guest is told when a connected peer is lost | Data record |
| A duplex ring delivers each slot once, in order, and after its data | Data record |
| VMs and images of 0.6.0 move in both directions | All three |

No record checks `health_command`, `--require-peers`, deadlines, dry runs' times, `rebalance`, priorities, the reports' times, or certificates. Their own tests do.

The data record kills, pauses and isolates hosts, cuts links, drops 15% of a host's packets, and kills, pauses, restarts and restores etcd. It never kills a host during a recovery of etcd; the history check does.
A run counts only if metrics show that its path ran. No metric counts partial pages, so it reads the frames' headers on its own loopback. None counts forwarded writes either, but a staged write's reference travels among them.

## Runs

Each run had a new seed, on five cores of a machine that also compiled, at six commits from 62583d35 to 255dd177. None of these 79 runs violated a safety promise. The findings below come from earlier runs, while the checks were being corrected.

| record | runs | faults | moves | evidence that the path ran |
| --- | --- | --- | --- | --- |
| History check: random faults, procedures, restores, TCP, and two hosts of 0.6.0 | 25 | 2,136 | 7,019 | 53 restores |
| Rollouts: plain, with kills and restores, and with 0.6.0 | 11 | 115 | 326 | Each ended |
| Compression and changed blocks | 8 | 256 | 1,762 | 695,027 compressed pages, and at least 253,382 partial ones |
| Peers that outrun the source's link | 7 | 203 | 293 | 567,726 staged writes applied, and 171,953 missed |
| The scheduler | 6 | 101 | 914 | In 57 drains, 33 kills, 31 pauses and 37 partitions of the plan's schedulers. 269 VMs left the plan |
| Listeners and duplex rings | 5 | 161 | 1,225 | 12 guests were told of a lost peer |
| Three of six hosts on 0.6.0, with its images | 6 | 198 | 1,387 | 401 moves from an old host to a new one, and 404 back |
| TLS with a changing MTU; the block backend with SQLite | 4; 3 | | | Each guest made progress at the end |
| A restore during a drain of 70 sources | 1 | 1 | 210 | 139 VMs had yet to move. The directory opened after 8 s, and the drain ended after 10 |
| A rollout's dry run against each host's own | 3 | | | 50 fleets that fit, and 18 that do not. A host that lacks only memory may give either result |

In the history checks, 304 of 124,696 sends that no fault excused took over 200 ms. They were not traced, and say little about P5 on such a machine.

## Findings

| finding | result |
| --- | --- |
| `epoch_decreased` after a restore | [A fault of the check](bugs/bug-listing-during-a-restore.md) in each of three recordings |
| A VM reads `running` before it is created, and a restore then removes it | [An open bug](bugs/bug-listed-vm-is-never-created.md). No data is lost |
| `vm_not_listed` and `missing_vm` for a native guest that was newer than the backup, and whose host died | The documented result. The check counted the guest as created only once its peer was |
| One attempt of a write-heavy guest with under 10 MiB of data ran for 183 s toward a host limited to 300 KiB/s, beside idle faster hosts, until the run ended | Not traced, and seen once, at 62583d35. A plain `migrate` of such a guest took 30 s in one run and over 80 s in another, and 93 s on 0.6.0. The scheduler's runs then had no such guest |

A test of the data record's own sensitivity was to corrupt page packets with `nft`. The kernel refuses that rule in a user namespace, so it was not run.

## Changes to existing tests

Each change to an existing test in those commits was read, and none hides a failure. Two changed what they require:

| test | change | verdict |
| --- | --- | --- |
| `SlowRackTest` | Once it was expected to pass, it also got a lighter workload | The original scenario passes too: its longest send is 60 ms in 24 seeds, against 329 ms before the fix |
| `test_command_may_end_with_an_orderly_reboot` | A command that never exits must now write `done` | The old case contradicted another test, and now fails its host, which is the safe result |

## The repeat after the last fix

The record ran again with new seeds on the release build of 0e5f086e. One rollout with kills ended in an error of the recorder: its last fault had crashed a host with VMs, and it listed them 50 ms before
that host's next incarnation registered. They still read `running`, as a dead host's VMs do until it is fenced or restarts, and the audit's read then got `vm_lost`. The recorder now waits until each host serves.
