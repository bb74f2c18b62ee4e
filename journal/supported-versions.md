# Supporting one earlier release

## Problem

Version 0.6.0 worked beside live hosts of 0.4.0 and 0.5.0, which write no claims and never report to a recovering directory.
That took a second set of handoff rules, delayed writes of host records, repeated destructions, a second way to transfer API sessions,
and repairs in both clients. CI built two old versions, and six known issues concerned only them.
The next features (compression, partial pages, credits) change the wire, and each would have needed three fallbacks.

## Decision

A version works with the hosts and clients of the previous release, and reads the stored records of every release.
Removing the rest deleted about 1,100 lines under `src/` and `proto/`, for 290 new ones, tests included.

### Feature bits

| option | result |
| --- | --- |
| A flag in ACCEPT for each feature, as before | Covers neither the channel link nor the page connections |
| A new protocol version for each feature | Orders features that are independent, and a test cannot turn off one |
| Bits in ping and pong | Version 0.6.0 repeats unknown fields of a ping in its pong, and the bits are unknown until the first pong |
| **Bits in the hello** | Known before any other byte, for each kind of session. Version 0.6.0 ignores the field |

A link copies the set from the session of each packet, so it cannot outlive the process that offered it. An attempt fixes its set at RESERVE or ACCEPT.

### Refusing earlier hosts

Each row was checked with the real programs of that version.

| host | how it is known | what the operator sees |
| --- | --- | --- |
| 0.4.0 | Its highest protocol version is 2 | `migrate` fails with "does not answer", and the new host's log says to upgrade through 0.6.0 |
| 0.5.0 as a destination | ACCEPT lacks `writes_claims` | `migrate` fails, and says to upgrade through 0.6.0 |
| 0.5.0 as a source | FINAL lacks `reservation_id` | The same. The guest pauses briefly, and resumes on the source |
| either, in a recovering directory | Its record lacks `reported_generation` | `vm list` names it, with the same advice |

Two other designs were rejected without being built:

- Refusing a 0.5.0 source at RESERVE would save the copy. But no field of RESERVE is certain to differ: 0.5.0 keeps unknown fields of the record that it sends.
- Refusing to start beside an old host's record would make an old backup impossible to open. Its hosts are dead and unfenced, and only a running host can fence them.

An old host that counted as reported after 15 s is now awaited like any silent host. This is the stricter rule: none of its VMs can read `lost` before it is fenced.

## What stays

- ACCEPT still carries the five flags that 0.6.0 reads, and replies still set `is_confirmed` and `is_recorded`.
- Version 0.6.0 delays the record that replaces a backup's by 6 to 15 s, and marks the old one. This version writes it at once, and still honours the mark.
- A stored generation with `has_legacy_hosts`, and a VM record without claims, still leave losses to fences.
- Drain records without manifests, states or durations are still read.

## Fixtures

`tests/e2e/stored/` has a cluster directory, an etcd backup and the CLI's answers for each release, written by that release's programs: 7 to 11 KB each, and 6 KB of answers.
They hold moved, drained, lost, destroyed and migrating VMs, a fenced host, a cordon, and a completed and a paused drain.
All six open, with the same histories, settings and cordons.

## Wrong guess

The handoff rules for a peer without claims seemed to serve only old hosts. A store without generations used them too, so two unit tests
had checked an abort in one write, which no pair of current hosts performs. They now check the decision and its record as two writes.
