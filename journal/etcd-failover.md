# Retries after the failure of an etcd member

A follower forwards a proposal to its leader, and if the leader is dead the proposal is lost while
the call stays open. So a client must send again. Figures are from a 32-core machine under other
load, which is given where it matters.

## Copies, not timeouts

A short timeout cancels the try, so on a machine where etcd is slower than the timeout no try would
ever be seen to succeed. Here an unanswered try stays open while a copy goes to the next member. Every
write compares a value that it changes for good, so copies are harmless.

`directory_benchmark failover` times an abort that starts right after the fault, on a random member:
median and maximum of nine, in ms, at a load of 13 to 37.

| election timeout | first copy after | follower killed | follower paused | leader killed | leader paused |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 20 ms | 48, 92 | 11, 40 | 156, 293 | 149, 232 |
| 300 ms | 20 ms | 6, 29 | 8, 41 | 394, 558 | 413, 725 |
| 1 s | 20 ms | 16, 28 | 7, 36 | 1,330, 1,910 | 1,330, 1,630 |
| 300 ms | 250 ms | 5, 49 | 7, 289 | 528, 812 | 724, 784 |

With copies from 20 ms, a leader's failure costs about the election, and a paused follower 40 ms in
place of 289. Only the four transitions that a switchover can wait for get that interval.

## The election timeout

Two small clusters, at 100 and 300 ms, migrated a VM 638 times each during four minutes at a load of
72 to 100, and neither held an election. So 100 ms survives a busy machine better than expected. Local
clusters still use 300 ms: no single fault makes a peer wait for an election, since a handoff between
two live hosts needs no directory, and in the run below the leader lost its quorum even at 300 ms.

## A retry storm

The first version retried each call separately, at most 1 s apart, and restarted a broken watch
within 100 ms. That looked gentle at 100 and 500 hosts. With 1,500 idle hosts at a load of about 100,
killing the leader overloaded the other two members: calls timed out after 3 s, each with several
copies open, the leader stepped down twice, which ended every watch again, and the watches were
still not back after 30 s and 88 calls per host.

Now each host paces its retries as a whole (`etcd/retry_pacer.h`), with an interval that grows with the
silence up to 5 s, a watch restarts within 1 s, and the reads that follow a reconnection spread over
3 s. These three went in together and were not measured apart. Urgent transitions are exempt.

| 1,500 hosts, leader killed, one run each | watches back | calls per host |
| --- | --- | --- |
| before | not within 30 s | 88 |
| after | 2.1 s | 2.1 |
| before, with etcd confined to one busy core | not within 20 s | 30 |
| after, with etcd confined to one busy core | 12.4 s | 7.9 |

| after, at a load of 80 to 88 | 100 hosts | 500 | 1,500 |
| --- | --- | --- | --- |
| leader killed: watches back; calls per host | 1.4 s; 2.2 | 2.0 s; 2.2 | 2.1 s; 2.1 |
| all members killed and restarted | 2.1 s; 6.0 | 2.7 s; 6.0 | 6.2 s; 7.8 |

The price is that a small cluster's watches return later: 1.4 s against 0.5 s at 100 hosts.

A second amplifier was leaving a member whose TLS handshake was merely slow, which added a handshake
with the next one. With 500 clients in one process registering at once, waiting 1.5 s for a handshake
cut the member switches from 10,870 to 869 and the time from 8.5 to 5.2 s. That harness was otherwise
misleading, and was dropped: its clients shared one gRPC runtime, and 2,000 of them did not finish
in a 25 s run, while 1,500 processes start in 10 s.

## A store that answers, but late

The pacer does nothing while some answers arrive. In `cutover simulate scenarios/fleet-2000.toml`, whose
directory does 12,500 writes a second with no batching and sheds the excess, 2,160 hosts that created
about 40 VMs each sent 464 transactions each, because every waiting call sent its own copies.

A call is now sent again only if a later request has been answered, which suggests that it was lost.
Otherwise it may be in a queue, and all such calls of a host share one copy per interval. That gave 262
transactions per host, and 7.9 s in place of 8.2, against a floor of 6.5. The rest are calls that the
model shed, which do have to be sent again. The tables above predate this change.

Requests that are not urgent have since stopped being copied to a member that is merely slow: see [etcd-overload.md](etcd-overload.md).
