# Checking answers and restores

The faults of 0.4.0 were in answers, guards and restores, which neither the model nor the swarm covered. Both now do, and each old
fault is a mutation that a test must catch.

## The model, with a restore

The settle of an erased attempt had been added on an argument alone. The model now restores the record once, to "erased" or to a
state that it had, and forgets the fence. The rule holds in 1,294,812 states with one peer operation. Three things came out of it.

- **A stuck source.** If the destination died after RELEASE, the erased record never showed its fence, so the source kept its sealed
  copy for good. The source now repeats its intent. Letting it ask for the fence alone was the other option, but the reclaim needs
  the attempt in the record anyway.
- **The condition of the procedure** is that no source holds a sealed copy, and no destination can still commit. The first version of
  the model allowed a restore after a source had resumed and while its FINAL was still on its way, and found two running copies.
- **A commit must not apply to an erased attempt,** as the argument had said: the mutant resumes from stale state.

A restore multiplies the states by about 30, so that run has one operation less than the other.

## What the swarm found

| fault | first seen | fix |
| --- | --- | --- |
| A host began to evacuate before its manifest was written, and died. The drain completed and omitted a moved VM that was then lost | 1 of 150,000 seeds | No attempt starts until the manifest is recorded: one write's latency for each drain |
| A backup held an open attempt with a fenced source. After the restore, the destination had forgotten that it ran the attempt and aborted it, so a live VM was lost | 1 of 150,000 seeds | A host that may have run the attempt waits 8 s, in which the owner repairs the record |
| A fenced host restarted between a cordon's read and its write, so the command succeeded before the new incarnation enforced it | 1 of 400,000 seeds | A command that changes a directive always checks its hosts after the write |

For the second, a flag "the directory may have been restored", set by the watch's reconnection, was rejected: another host's inquiry can arrive before it.

Confirmations of cordons, `safe_to_reboot` and a drain's losses were decided from plain reads, which etcd 3.4 can serve stale. They now pass
through the log. This was found by reading, and not by a seed.

The first version of the swarm missed the stale `safe_to_reboot` in 20,000 seeds, because it uncordoned only hosts that owned a VM.

## A second daemon and an empty restore

Three seeds in a million fenced a live host. A duplicate on another machine gets its first answer from an empty directory, after an
outage of under 10 s, so it cannot tell the restore from a cluster's first start. So a host that finds its record missing or fenced now waits 8 s,
unless it advertises a loopback address, where the abstract socket finds any duplicate. Always waiting made a script that starts 45 hosts in turn take six minutes, so a registration of another host in the last 2 minutes skips the wait; the swarm does not model that, and a restore within those minutes is unguarded. A restart after a crash does not wait, since that would delay every report of a loss.
Tracing it showed that the wait for the cluster id had hidden every outage from the guard, which is fixed.

## Call 1 of a forgotten client

It looks like the first call of a new client.

| option | verdict |
| --- | --- |
| Document that call 1 must have no effect | The earlier state. A raw API client could run it twice |
| Once any such client is forgotten, answer every call 1 with `outcome_unknown` | One crashed client would burden all later ones for the VM's life |
| Keep every id | Unbounded state |
| A 4 KiB Bloom filter of the clients that expired after call 1 (chosen) | No false negative. A false positive gets `is_session_forgotten`, and the call does not run |

## Not checked by the swarm

Descriptors, threads and real memory limits are I/O, so `tests/e2e/test_resource_limits.py` covers them. The swarm injects their effect on the
core: failed allocations, a full etcd, and full session tables.

## The history check's procedures against 0.4.0

| procedure | what it finds in version 0.4.0 |
| --- | --- |
| `kill_both_sides_before_the_record` | `migrate` reports a move that is never recorded |
| `kill_both_sides_before_the_reply` | `migrate` denies a recorded move |
| `kill_a_side_of_a_drain` | `drain` hides a lost VM, and its total shrinks |
| `cordon_a_host_that_reads_late` | A cordoned host admits a VM, and an uncordoned one refuses it |
| `reboot_a_host_that_reads_late` | A host admits a VM after `drain` has returned |
| `fence_a_host_without_descriptors` | A live host is fenced |
| `drain_into_hosts_without_memory` | A destination aborts with its VMs |
| `restore_an_old_backup` | A move is not recorded, a second daemon fences a live host, and `vm destroy` removes a running namesake |
