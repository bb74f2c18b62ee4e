# Counterexamples to the design

Each entry is a schedule that the swarm found, and the rule that changed. The two-party model of the
handoff has none of them, because it has one attempt, one peer and no idle streams. The first 5,000
seeds passed; the first three showed at about one seed in 3,000 of the next 100,000. They cost liveness, and
none gave a wrong answer. Each has a transcript in `src/simulator/handoff_faults_test.cc`.

## A commit wins after the destination has rejected

1. READY is lost. Both sides time out: the destination requests `committed`, and the source sends
   ABORT and requests `aborted`.
2. ABORT reaches the destination before the result of its commit. It has not run the guest, so rule
   2 lets it discard its copy. Its REJECT is lost.
3. The commit wins. The source stops repeating ABORT, as the destination is now the owner, and waits
   for RESUMED or a fence. The destination is alive and has no copy, so the guest never runs again.

The design reads as if `committed` ended the source's part. It does not: a destination may reject
until it has run the guest. A source that lost to a commit now repeats ABORT, to which the
destination answers RESUMED or REJECT. Forbidding the REJECT once a commit is requested would also
work, but then a destination that cannot reach the directory would hold the guest paused.

## An idle peer never learns that a VM is lost

The design says that a dropped connection is how an idle peer learns of a loss, and the heartbeat
took that role. But a host that answers pings need not own the VM:

- The VM moves from A to B while the peer hears no marker, and B dies. The peer pings A for ever.
- A restarts. The peer looks the VM up once, a stale read says that A is not fenced, and from then on
  the successor answers the pings.
- A route names a link, and the link follows the host's latest incarnation. A redirect or a migrated
  stream therefore turns a route to a dead incarnation into a route to its successor.

The peer's port stayed bound and its grant mapped until it next sent something. Storing the
incarnation in the route would fix only the last two. Instead, every fourth heartbeat now lists the
VMs that the sender routes to that host, in one message per link, and the host answers only with
those that it does not own. A miss causes a look-up.

## A tombstone hides an attempt that is still open

1. Attempt 2 is cancelled, and the source cannot reach the directory to record that.
2. Attempt 4 starts, waits for that record, and is cancelled too. Its ABORT leaves a tombstone for
   epoch 4 at the destination, although no intent was ever recorded.
3. The source dies. The record still says `migrating` for attempt 2. The destination ignores
   inquiries about attempts below its tombstone, so the VM is never reported lost.

The wrong assumption was that a message of a later attempt proves that the earlier one is recorded.
That holds for RESERVE alone. A destination now answers such an inquiry by recording the abort, which
does nothing if the attempt has settled.

## A notify overtakes the result of a bind, and its sender is lost

This one broke P1. It took 10,313 seeds after a change to the simulator's timing, and 400,000 earlier
seeds had missed it. The transcript is in `src/simulator/channel_races_test.cc`.

1. A rebinds a port to B. B accepts, and the frame with the result is lost.
2. B notifies. The generation matches, so A sets the pending bit and acknowledges.
3. B is lost. A's bind fails with "outcome unknown", and a failed bind frees its port, pending bit
   included. The guest never sees the acknowledged notification.

The design lets a close prove that a bind was accepted, and says nothing of a notify. Now either
completes the binding, so the loss of B only unbinds the port, which keeps its pending bit.

## A guard against a restored directory hides a real loss

A host ignored a record that called a VM lost if its own route had a higher epoch and another host,
because only a directory restored from a backup should show that. But an attempt that aborts before
its intent is recorded raises the epoch too. A destination that had not yet recorded `settled` did
that and died with its source, and its peers waited for ever (one seed in 6,500). The guard now also
requires that the route's host is not the record's destination.

## A stale read of an earlier attempt causes a reclaim

This one broke P4, and showed once in over a million seeds.

1. Attempt 2's destination dies and is fenced, and the source reclaims. Later attempts complete.
2. In attempt 6, the source has sent RELEASE, hears nothing, and reads the record. A lagging member
   answers with attempt 2: `migrating`, with its destination fenced.
3. The source takes that for proof that its destination is dead, and its reclaim wins, since that is
   conditional only on the attempt. The guest runs on both hosts, though gated on one.

A fence is permanent, so it seemed safe to take one from a read, although the design says to decide
only from transactions. It is, but only for the incarnation that the stale record names. The source
now requires the record to show its own attempt. The swarm's lagging member now also falls further
behind, up to 2 s and not 200 ms.

## `vm list` shows an older epoch than `migrate` reported

The history check found this `epoch_decreased` with seed 770151 at commit 230a4f1: a destination was
killed before etcd had recorded its handoff, and then the source was paused. `migrate` stopped waiting
for the record after 2 s and reported epoch 20, and the next `vm list` showed epoch 18. It now waits up
to 30 s while the directory answers, so a stale list remains possible only after that timeout or a
failed directory read (2 s timeout).

## A pause that outlives its resume

This one broke no safety promise, but left a drain paused for good. The history check found it once in CI: a migration never ended. I suspected the
new pacing of introductions, and then the page transport. Nine checks at once reproduced it in a minute, with a host that said "the drain is
paused", and etcd's revisions showed three pauses, two resumes, and a fourth pause.

A client sends a request to further hosts while the first is slow, on the grounds that each request is idempotent. A pause is not, once a resume
lies between its copies, and a host that had been cut off from etcd went on with its copy after the client had its answer.

Each update now has a random id, and a drain's record keeps the last 32. A timestamp would have needed the clients' clocks, and a condition on
the directive's generation fails for a host that first reads it after the resume. That fix was too shallow, and
[late-commands.md](late-commands.md) describes its replacement.
So can one for a drain of 127 or more hosts, which takes several transactions: only the last compares the drain's record.
