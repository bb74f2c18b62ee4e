# Restoring the directory from a backup

This is the design of 0.4.0 and 0.5.0. [Generations](directory-generations.md) have replaced its timers.

After a restore from a backup, a VM's record can name a host that it left, a host's record an
incarnation that has been replaced, and either can be missing. Left alone, such a VM could never
migrate again, and would be reported lost when its old host restarted.

## What must not happen by itself

The obvious guard for a host's writes is "my record still names my incarnation". After a restore it is
false for every host that restarted since the backup, and each would take that for a fence, exit and
lose its VMs. The guard is therefore "the highest fenced incarnation is below mine", a missing or
damaged record is not a fence, and incarnations start from the Unix time so that none repeats.

## Options for the repair

These were weighed and not measured.

| trigger | verdict |
| --- | --- |
| An operator's command | Safe, but one more step during an outage, and it has to reach hosts whose addresses are stale |
| etcd's cluster id changes | A restore with the same peer URLs and token can keep the id |
| etcd's revision falls below the last one seen | The first hosts' repairs raise it again, so a later host can miss the fall |
| Every reconnection of the host's watch | Chosen. A restore always breaks the connection |

The cost is that the loss of a member also makes its hosts check their records: one read, then one
batched request for their VMs, spread over 3 s.

A repair writes only "this host has the VM at this epoch", for a VM that it runs past the gate, and
only over a record that is missing or has not reached that epoch. Against a current directory that
either changes nothing or is the settle or abort that the host is already requesting, so a pass is
safe at any time.

## Order

Rewriting a host's own record first seemed natural, and is wrong: it fences the incarnation in the
backup, whose VMs were drained away and are not yet repaired by their new owners, so they would show
as lost for a moment, and peers act on that for good. A stale host record is therefore replaced 15 s
later. A missing one is written at once, since it fences nothing that is recorded.

## Three faults of 0.4.0

Each was reproduced on a local cluster that followed the documented procedure. The options were weighed, not measured.

**An erased intent.** A pre-copy outlasted the restore, and its settle found no attempt and did nothing. `migrate` exited with 0,
and the source became safe to reboot while the record still named it. A settle is requested only once the destination is the
owner, so it now writes over any record that is behind, as a repair does. A commit must not: the source's abort may have won
before the restore. A source also keeps an attempt open until the record has reached it.

**Namesakes.** A VM was destroyed after the backup and its name reused, so two records had the name. `vm destroy` took the live one.

| option | verdict |
| --- | --- |
| The repair destroys the record whose name it takes | That VM may have been created after the restore and be running. Only clocks could tell |
| Each host removes the records that name it wrongly | A scan of all VMs per host and reconnection, and the VM may only have moved |
| `vm destroy` prefers the lost one | A repeated command destroys the live one, and so does one before the stale record is lost |
| The repair notes the namesake, and `vm destroy` needs an id | Chosen. A destruction also frees the name only if the VM has it |

**A second daemon.** It waited behind a live host, then proved the backup's older predecessor dead and fenced the live one. A daemon
now remembers the highest incarnation that it has seen. For one that starts after the restore, each running daemon holds an abstract
Unix socket whose name has its incarnation; a lock would not do, since the successor of a paused and fenced daemon must start.
A host that reboots during the restore would fence its predecessor before the VMs that left it are repaired, so a daemon that
saw an outage waits 8 s. A duplicate on another machine has none of these signs: see the next section.

## A duplicate on another machine

No key can show that a restore has happened, since the backup may hold any key's value. The duplicate needs another proof that the directory has
run for the 8 s that a repair takes.

| proof | verdict |
| --- | --- |
| Its own wait of 8 s, if its record is missing or fenced | Hosts that start one after another each waited, and a record of a dead daemon on its own machine was still trusted |
| Another host has registered in the last 2 minutes | Wrong: the backup may hold that registration |
| A running host's word that its connection is old | Not built: it needs a new call between hosts before registration |
| The start time in etcd's metrics | Not built: it needs an HTTPS client, and each member's answer, since one may have waited long for its quorum |
| The time that a shared lease has counted down | Chosen. A new leader restarts each countdown, and a restore always elects one |

The first host that finds no lease grants one, and all hosts that start within its 4 minutes share one wait of 8 to 9 s. A lease of years would
remove the wait from every later start, but etcd can be set to checkpoint the remaining time of a lease above 5 minutes, which a backup would then hold.

The live host replaces an unfenced stale record only after 15 s. So it first puts its own process identity into that record, which fences
nothing and leaves the duplicate nothing to prove dead.

## A fence before the repair

The swarm found an operator's fence of a dead host that was retried until just after a restore. The backup still had a VM on that host, which
then showed as lost. A daemon now delays a fence until 8 s after it has reconnected to etcd. It does not use the lease, which would delay
every fence. A write that it has already sent times out after a few seconds, so the swarm's operator, which has no timeout, drops its own at a restore,
and repeats it 8 s later.

The first version looked for a further outage at the end of the wait. It missed one that was still in progress, and the fence's reads then
waited for the restored etcd: a moved VM showed as lost in 6 of 6 runs. The check now follows the last read. A write that was already
sent can still cross a restore that takes less than its 3 s timeout.

## What is left to the operator

A forgotten decision cannot be recovered from one side. If a source is still sealed and cut off from a
destination that settled, the restored directory lets its abort win. docs/directory.md therefore
requires partitions to be healed before the restore. `tests/e2e/test_directory_recovery.py` restores
an old and an empty backup under running VMs.
