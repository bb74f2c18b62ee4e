# One host at a time plans the start of a drain

## The problem

A client cannot tell a slow host from one that hangs, so it sends a slow command to four more hosts each second. Each copy of `drain` read the whole fleet and probed the destinations, which made every copy slower.
A drain of 200 hosts in a fleet of 280 then overloaded etcd, and ended with an unknown result.

## Options

| option | verdict |
| --- | --- |
| At most three copies | [Tried before](bugs/bug-command-stops-at-three-hung-hosts.md): a rack that hangs fails the command |
| Send no copy while the host answers probes | Not built. A host can answer probes and hang on the command, and it does nothing for clients of 0.6.0 |
| A claim for each request | Not built. Starts of different drains conflict too, and its keys would need a collector |
| One lease for all starts | Chosen |

The holder renews `drain-planner` every 0.5 s, and deletes it in the command's last transaction. The others wait for it, and read the command log again when it is released or has not changed for 2 s.
Safety does not depend on it, and hosts of 0.6.0 ignore it. It costs a start one more round trip, and 2 s if the last planner has died.

The first version took and released the lease around the whole command. The swarm refused it at once: a late copy wrote the lease after its command had returned, and P6 forbids any such write.
Each write of the lease now has the command log's guards, which also saved the separate release.

## Result

`drain --detach` of five racks of 40 hosts with one VM each, among 280 daemons and three etcd members on four shared cores. Three alternating runs, with that first version:

| | exit status | seconds | hosts that received a copy |
| --- | --- | --- | --- |
| 0.6.0 | 1, 1, 1 | 11, 11, 11 | 46, 39, 42 |
| with the lease | 0, 0, 0 | 6, 7, 7 | 10, 15, 11 |

Copies still arrive, and each costs a handshake and a read of the log. In `OneHostPlansASlowStartAndAllAnswer`, one host of 40 plans.

## The host acknowledges the call

A host now sends gRPC's initial metadata once etcd has answered it for the call. The CLI waits 2 s for each such host before it sends another copy.
After three errors from such hosts it also waits 100 ms before each next one: while the directory recovered, one `host list --rack` had made 380 etcd requests a second on 20 hosts.

| option | verdict |
| --- | --- |
| Acknowledge on receipt | Not built. A rack that is cut off from etcd would cost 2 s for each host |
| Acknowledge after etcd's first answer | Chosen. One host of 280 then ran the start of 200 sources, in 1.3 s |
| Double the copies for hosts that do not acknowledge | Not built. It would pass 60 hosts that hang, but a slow host of 0.6.0 would draw hundreds of copies |

The Python client does the same. grpcio withholds a unary reply's initial metadata, so it makes each call as a stream of one reply.
The lease stays for different starts, and for clients that ignore the acknowledgment.

## Many different starts

Waiters watched the lease, so each release made all of them read the log and try. Among 520 hosts on five cores, 40 concurrent `drain --detach` took under 4 s, but of 120 only 23 ended within their 10 s.

| option | verdict |
| --- | --- |
| A queue of keys, each waiter watching the one before | Not built. A copy may write nothing once its command has a result, so it could not remove its key |
| One host plans all waiting starts | Not built. It would have to run other hosts' commands |
| **Waiters poll at intervals that double to 0.8 s, and clients repeat a call that has only waited** | All 120 succeed within 15 s, in one run |
