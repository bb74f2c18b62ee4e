# Following a VM from a client

## The problem

A guest call must take effect once although its VM may move, its host may be paused, and etcd may be
down. The VM's state holds each client's last sequence number and reply, so repeating a call is
safe. What remains is when to repeat it, and where.

## When

| option | result |
| --- | --- |
| A deadline on each call | Dropped before it was built. A deadline short enough to leave a paused source within 200 ms also cancels every waiting `take_pending`, and each call whose peer is slow, again and again |
| No deadline; while a call is unanswered, ask its host whether it still has the VM (chosen) | The first check is after 40 ms, and the interval grows to 1 s. The call is cancelled only when another host says that it is the owner, or the directory that the VM is gone |

## Where

First the last owner, which knows the API address of the destination; then the directory; then every
endpoint. The directory alone would stop clients during an etcd outage, and asking every endpoint
first would cost a TLS handshake per host for each migration. Only a host that says that it owns the
VM counts, so a stale hint costs time and nothing else.

## What went wrong

A client that was killed during a `take_pending` left its call waiting in the VM. That call then
cleared the next notification, and no client ever saw it. Exactly-once reasoning had covered clients
that retry, and not clients that never return. The host now drops a waiting call whose RPC has ended.

A retry of `bind` whose remote VM had been destroyed in between was answered "unknown VM", although
the first copy had run. The stored reply now comes before the check of the name.

## How many clients to remember

A VM kept 256 replies and 256 more client ids, and dropped the oldest. With 700 clients waiting across a
migration, a completion could arrive before its client had repeated the call. The session then looked
idle and was dropped, and the repeat ran `bind` again.

| option | result |
| --- | --- |
| A larger table that still drops the oldest | Moves the fault to a larger number of clients |
| Never drop a session | Clients that die without `END_SESSION` would fill the table for good |
| Drop only when full, and only after 5 idle minutes; otherwise refuse the new client (chosen) | 16,384 sessions absorb 54 dead clients a second. Idle time migrates with the VM. A full table is 330 KB, which the rounds carry |

Safety does not rest on the 5 minutes: once a VM may have forgotten a client, it does not run a call
above number 1 from an unknown one. Call 1 has a filter of its own ([answers-under-test.md](answers-under-test.md)).

## The verdict of `migrate`

A broken connection says nothing about the VM, so the command then reads the record, asks both
hosts, and reads the record again. It reports "moved" only for a settled record, since a committed
one can still be reclaimed, and "not moved" only once neither host can still move the VM.

The source was killed in 108 runs, at a delay that was adjusted to stay near the cut. The exit status
matched the VM's final state in all: 50 moved, 3 of them with no reply from the source, and 58 lost,
24 of them during the call. The slowest verdict took 2 s, the destination's silence timeout.
