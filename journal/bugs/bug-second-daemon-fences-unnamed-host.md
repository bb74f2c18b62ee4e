# A second daemon fenced a live host that nobody named

**Found by** the design of [the generations](../directory-generations.md), and then shown on real processes.

**How it showed.** A host joined after the backup, was cut off from the restored etcd for 8 s, and no reporting host knew it. A second daemon of its name registered. The first exited when it reached etcd, and its VMs were lost.

**Cause.** A registration fenced every lower incarnation of its name, also one that it had never heard of.

**Why the second daemon cannot refuse.** Take two runs. In one, the first host never existed. In the other, it ran, left no trace in the backup or in a host that reaches etcd, and has been silent since.
The second daemon gets the same messages in both, and has no address to probe, so it acts the same in both. It must register in the first, or no host could join a fleet. The same holds for the opening of the directory, and so for calling that host's VMs lost.
A probe of the address in a predecessor's record would cover only a host that restarted in place and is cut off from etcd alone, so it was not added.

**Fix.** The returning host has the evidence instead, in `NameConflict`.

1. A record lists the last 16 incarnations that its registration knew to be fenced or dead. Without a restore, that is every predecessor. A host that is fenced by a higher incarnation, lies within the span of that list, is not in it, and holds a VM, does not exit.
2. It still fails each write's guard, so it decides no handoff. It answers no challenge, so the other daemon can be fenced. It sets `is_name_requested` in the record.
3. The other daemon stops once it holds no VM, and fences itself after its loop has ended. It first clears an old request, since that daemon may be gone.
4. The host replaces the record of a fenced or provably dead successor, and lists that one as dead, which keeps it fenced and keeps later incarnations above it.
5. The same transaction deletes the generation. That ends the successor's claims and pending writes, and each host that has a link to it reads the record and points the link back.

Taking a higher incarnation in place would have kept incarnations in order, but every session, attempt and record of the host holds its reference.

**Limits.** Both daemons must be of 0.6.0. An old host that has talked to the second daemon ignores the first until its link has been unused for a minute. Peers that were told `remote_gone` in the meantime stay so.
A host that an operator fenced, and whose fence the restore erased with its successor's record, also gets its name back, as it would without a second daemon.

**Cost.** Two fields in the host's record. One recovery, of at least 8 s, when a name returns.

**Tests.** `tests/e2e/test_restore_unnamed_hosts.py` and `NameConflictTest`.
