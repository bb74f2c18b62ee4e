# Generations of the directory

This replaced the timers of [directory-restore.md](directory-restore.md). `tools/check_restore_model.py` checks rules 1 to 9 below; rules 10 to 13 have tests but no model.
Its cost in a large fleet has not been measured.

## The problem

Independent, model-run tests restored etcd during other faults. Two hosts ran one VM, a VM ran without an acknowledged write, live VMs were declared lost, and dead ones never were.
The bugs share a cause: a host cannot tell that the directory has gone back in time. Timers of 8 and 15 s and a checklist stand in for that knowledge, and each earlier patch added a wait.

Operators restore with plain `etcdctl`, so the design may add no step. And a host cannot detect every restore by what it has seen. A source that was cut off has lost none of its own writes and seen none of
the lost ones; to it, a restore and a restart of all members with their data are the same. So the design does not ask "was there a restore?" but "can anyone prove that there was none?".

| proof of continuity | verdict |
| --- | --- |
| A key, a lease or the cluster id | A backup holds any key and lease, and a restore can keep the id |
| The revision has not fallen | Other hosts' writes raise it again. Kept only as extra evidence (rule 3) |
| Each host's own last write is present | Misses the cut-off source, which is the case that runs a VM twice |
| The raft term is unchanged | Every election would leave interrupted handoffs to an operator. A restore can also repeat a term |
| A connection to one member only | The loss of that member would start a recovery whenever all hosts of a small fleet had chosen it |
| One member process has run throughout, by this host's streams or another's | Chosen. Every restore first stops all members. It triples etcd's connections |

## Rules

### Attachment

1. **A generation** is a random 64-bit id in the key `generation`, with the state `recovering` or `open`. Every write compares the id under which it was planned with the key `generation-id`, which holds it alone.
2. **A host is attached** while its *continuity stream* has stayed open since it was vouched for. That is one watch stream to each member, and it lasts while any trusted one does. A new one is trusted once a trusted one
   has answered a later request, so a rolling restart needs no voucher. A host acts on a result, or a watched entry, only if the stream has answered a request that was sent *after* the
   result arrived, and the result shows its generation. Otherwise the result counts as unknown. A host that is not attached sends nothing but the requests of rule 3 and a read of its own fence, and starts no cut.
3. **To attach**, a host opens a new stream, and then writes a nonce to `attachments/requests/HOST`. An attached host lists the nonces under rule 2 and writes each back with its
   generation. Both streams were then open at one moment, so no restore lies between them. With no answer in 2 s (8 s just after its start), the host **starts a new generation**, by a compare-and-swap on the key, and is attached to it.
   It does so at once if the key is missing, or if a linearizable read shows a revision below one that it had seen before sending that read. An attached host that reads another id attaches again.

The host that started the generation watches `attachments/signal` and answers at once. After 250 ms a request also creates `attachments/broadcast`, which all hosts watch, and whoever answers then watches the signal too.
So a start ordinarily wakes one host, not the fleet. The 2 s begin again with each write of `attachments/progress`, which goes with each batch of answers: without that, 2,000 hosts on a store with a latency of 200 ms kept starting generations.
The stream's request repeats the id of its watch, which etcd refuses without a leader or a disk write. It may ignore a progress request ([etcd #17557](https://github.com/etcd-io/etcd/pull/17557)).

The 2 s affect only availability: a needless generation is safe. A write can still cross a restore, since gRPC reconnects by itself and the backup has the same id. That is harmless, because no host is then attached to that id.
So a stored decision of an older generation proves nothing, and rule 5 treats it that way.

### Claims

A VM's record gains `owner_generation` and `destination_generation`. One that equals the directory's is a **claim**: that side has said, in this generation, that it holds its copy.

4. **Each host claims its copies** in each generation. A host that runs the VM past the gate writes its idle record. That replaces any record without a claim, *whatever its epoch*, and a claimed one only at a lower epoch.
   A gated destination writes `settled`. An unsealed source writes its intent again, with both claims, since the attempt cannot have been decided.
5. **A sealed source or a READY destination** writes `migrating` with only its own claim. That replaces a missing or earlier record, `aborted` without the owner's claim, and `committed` without the destination's.
   `settled`, a later attempt and `destroyed` are believed in any generation: they are written only after the fact.
6. **The directory decides only an attempt with both claims.** That holds for abort, commit and reclaim. A host believes `aborted` only with the owner's claim, and `committed` only with the destination's. The two hosts'
   own messages decide as before. A destination that abandons an attempt keeps the owner's claim as it is, and a source that records `settled` copies the destination's.
7. **FINAL carries the generation** in which the source last confirmed its intent. A destination that last attached to another one rejects it. Without this rule, a VM could pass from a host that has not reported to one that has.

If one side is dead before it has claimed, [witnesses](bugs/bug-vm-suspended-after-restart-of-etcd.md) decide. Without them the other side keeps its copy, and the VM is `suspended` until `vm destroy`.
A command to resume it [was not safe](bugs/bug-resumed-vm-has-dead-streams.md).

### Recovery

8. **A host reports** by writing `reported_generation` into its own record, after its claims and rules 10 and 11. The directory **opens** when each unfenced host that has a record has reported. A fence counts as a report, so
   `host fence` works during recovery. A host that attaches to an open generation without having reported in it, or registered in it, sets it back to `recovering`.
9. **A VM is lost** if the directory is open, and each side of its record is fenced or has no claim. To a peer, a missing record in an open directory is a loss too.
   While it recovers, such a VM is `unknown`, and "not found", `vm create` and the destruction of a lost VM are UNAVAILABLE, as is a list that may lack a VM. Only the list names the awaited hosts, since that reads every host.
   A name resolves only to a claimed VM, and a fence of an earlier generation is not shown.
10. **Hosts name each other.** Each knows its 3 successors in the order of the hashes of the names, from an index under `ring/` that fenced hosts leave. It reads them every 10 s, and when a starting host or a fence signals it.
    Before it reports, it restores the record, the higher incarnation or the fence of each of them. For any other host that it has a link to, it writes a *stub* with only the name, address and incarnation; after 5 s if that host may be an old one,
    which needs that long for its own record. A stub is stored as an unfenced predecessor, since an old host replaces no record of its own incarnation. Such a write also rewrites `recovery/restoration`, whose revision the opening compares. Rewriting `generation` would wake every host each time. No generation opens within 8 s, for a host that nobody names.
11. **A host restores its own directive** if the stored one is older than the one that it enforces, and never applies an [older one](bugs/bug-second-restore-undoes-drain.md). It leaves a drain that has no record. Its usage record carries the generation only after that check,
    so the report need not wait for it. `safe_to_reboot`, `drained` and each command for the host need the present generation there. A fenced host, a missing one and a whole rack need an open directory.
12. **A starting host** attaches like any other. It registers if the directory is open, or once it has been attached to the generation for 8 s, over a predecessor that is missing, fenced or proved dead.
    So a fleet can start with some machines off, and a new host can serve the fences of a fleet that is gone. It then delays its readiness until the opening, for at most 2 s beyond the earliest one.
    A registration lists the incarnations that it knew to be dead, and [one that it did not know](bugs/bug-second-daemon-fences-unnamed-host.md) keeps its VMs and gets the name back.
    An incarnation is the second of the registration, so two daemons draw the same one only if their clocks differ by the time between them. For that case a host compares `registration_id` too: one that finds
    another's under its own incarnation exits if it holds no VM, and otherwise takes the record back, which makes the other exit. If both hold VMs, both claim them, log an error and go on.
    A host on loopback makes a *cold start* if `LocalIncarnations` shows no running daemon of that cluster, and each recorded host is fenced or proved dead. It waits 0.5 s for a voucher, and nobody waits the 8 s.
13. **Two copies that meet end in one.** A host reads the record of each VM that it runs when the directory opens, and otherwise of one VM every 10 s. It claims a record that is behind. If it finds another host's claim at the same or a higher
    epoch, it frees its copy and raises `CutoverVmDuplicate`. The design first kept that copy for an operator, but no command could read it, and it would have held up each drain.

Migrations, drains, cordons and `safe_to_reboot` need only the reports of their own hosts, so they continue while a dead host holds up the opening. With rule 9, a host could replace its stale record at once. It waits [6 s for old hosts to appear](bugs/bug-old-host-joins-open-generation.md), and [15 s if the fleet has one](bugs/bug-upgraded-host-fences-backup-early.md).
The generations removed the lease that measured the leader's age, and the fence's wait after an outage.

## Which bug each rule closes

| what a user saw | rules | mutant of the model |
| --- | --- | --- |
| Two hosts run a VM: a sealed source was cut off during the restore, or a member returned with an old disk while the others were down | 3, 6 | `abort_with_one_claim`, `trust_old_abort` |
| The same, by a READY destination | 5, 6 | `commit_with_one_claim`, `keep_old_commit` |
| A source resumes without the writes of a destination that won and died | 6 | `abort_with_one_claim`, `reclaim_with_one_claim` |
| A READY copy is discarded because the record lacks its attempt | 5 | `discard_without_claim` |
| A live VM reads `lost`: its host repairs late, or a fence, a host's own record or a registration crosses the restore, or a loopback host restarts | 2, 3, 8, 9 | `attach_without_voucher`, `act_without_stream_check`, `lost_while_recovering` |
| A second daemon fences a live host that repairs late, or takes its incarnation | 10, 12 | |
| A live VM's client gets `vm_destroyed`, or a new VM takes a live one's name | 9 | `lost_while_recovering` |
| A fence covers only the backup's incarnation | 8, 10 | |
| A VM that moved or was created after the backup, and died, is never `lost` | 9 | `lost_only_if_fenced` |
| A host that was `safe_to_reboot` admits a VM, or an old usage record passes for its word | 11 | |

`accept_old_final` and `report_before_claim` remove rule 7 and the order in rule 8, and each then reports a live VM as lost.

## The model

It has one attempt, three hosts, and any number of restores and generations at any moment, with writes that cross them. In 492,591 states without a witness and 2,071,712 with one, no two copies run, none runs without the other's acknowledged changes,
none that was reported lost runs, and no only copy is discarded. From each state, two live hosts can finish without an operator, and otherwise the VM can become lost, running, or, with no live witness, suspended with one side fenced.
Each of the 17 mutants has a counterexample. A run takes about 7 minutes on 4 cores.

It treats the voucher's exchange, and a read with its check of the stream, as one step each. It has no second attempt, so the order of epochs in rule 4 needs the swarm.

## What no host can detect

| case | why | what happens |
| --- | --- | --- |
| A member returns with an old disk and forms a majority with a lagging member that has kept running (`rollback_with_live_stream`) | A host on the lagging member keeps its stream, and sees only an election | A host that has seen a lost revision starts a generation. If the other side's decision comes first, two copies run until rule 13. The model shows that the lower epoch can always read the other's claim |
| A VM lives on a silent host that no record and no report names (`unnamed_destination`) | The others see what they would see had that host never started, and the VM died with its recorded one | After 8 s the VM reads `lost`, and peers act on that. The host's report later lists it as running. It takes a host that joined after the backup, and that no reporting host has a route to or follows in the ring |
| A daemon finds the backup's incarnation missing, fenced or dead, while a later one of that name runs elsewhere, silent, and no host has named it within the 8 s | The same | The daemon registers. The live one runs its VMs, and takes the name back once it has reached etcd and that daemon is empty or dead |
| Old members keep running beside restored ones, or a gRPC proxy keeps streams open across a restore | Each stream stays open | Unsupported. The manual says so |

## Cost in availability

| event | before | with generations |
| --- | --- | --- |
| A result that a host acts on | | One more round trip to its member, without a disk write |
| One member is lost | Its hosts fail over | The same, since the streams to the other members remain. Each host has a connection to every member |
| All members restart with their data, or every host loses its stream | Nothing | A recovery: one write for each VM and host, and no `vm create` for at least 10 s |
| The same, with one host dead or paused | Nothing | No `vm create`, loss or "not found" until it returns or is fenced, and a host's start takes 8 s longer |
| The same, while etcd is at its quota | Reads work | Attaching is a write, so reads fail too until the alarm is cleared |
| The same, while a handoff is open and one side is dead | The fence resumes the VM | The same with witnesses; otherwise it stays `suspended` until `vm destroy` |

An earlier implementation verified reads by an audit of all hosts, and left writes alone, so it could not close the first three bugs of the table. Its lessons hold here:

- A rolling restart of etcd gathered every host on the last member, so that none stayed verified. So a host keeps a stream to every member, and attaches again at once, not on demand.
- If each waiting host lists the reports, 2,000 hosts read 59 million entries. One host must claim the task of opening, by a key that others take over when it stops changing.
- A paused drain's erased attempt must not hold up a report. Here the source rewrites its intent (rule 4), whether or not the drain is paused.

## Records and upgrade

| change | old builds |
| --- | --- |
| Keys `generation`, `generation-id`, `attachments/`, `recovery/` and `ring/` | Ignore them |
| `VmRecord.owner_generation`, `destination_generation`; `HostRecord.reported_generation`, which is present in every record of a new build; a generation in usage records | Keep them as unknown fields, or drop them when they write a new record. `format_version` stays 1 |
| `VmState.generation` in FINAL, `writes_claims` in ACCEPT | Absent, by which each side knows that the other is old |
| `VmInfo.UNKNOWN` | An old client must not get it: unless the request asks for the new state, one VM reads `SUSPENDED` and a list fails |

A directory or backup of 0.4.0 or 0.5.0 has no `generation`, so the first new host starts one. The upgrade needs no step. Old hosts neither claim nor report, so:

- An old host counts as reported 15 s after the generation began, and its side of a record counts as claimed. An attempt with an old side is therefore decided as before.
- The generation notes whether an unfenced old host existed when it opened. If so, only fences make a VM lost, since an old host may hold a VM whose record has no claim.
  The same holds for a record that names an old host or lacks the fields, since such a host may register after the opening.

So a mixed fleet has the guarantees of 0.5.0, and the manual's checklist stays until the last host is upgraded.
