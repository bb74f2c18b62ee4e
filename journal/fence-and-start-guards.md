# Guards on a fence and on a host's start

## The fence

0.4.0 took any failed health check for silence, so it fenced a live host whose certificate was
rejected or whose API had stopped.

| evidence | verdict |
| --- | --- |
| The text of gRPC's error | Rejected: under TLS 1.3 a refused certificate looks like a closed socket |
| A TCP connection is accepted | Rejected: the kernel also accepts for a stopped process, and for a successor that waits for this very fence |
| The process closes a connection whose sending half the prober has ended | Chosen, for both ports. It needs no certificate, and works on 0.4.0 |
| Heartbeats in etcd | Rejected: 2,000 hosts would write all the time for a rare command |
| A challenge key that the host deletes | Chosen. It costs one idle watch for each host, and works for a host with no free descriptor |

The fence of a silent host on another machine takes up to 2 s longer for the challenge, and 1 s for
the client's own probe.

## The cluster id

Hosts repair a directory that lacks their records, so a host that reached a member of another etcd
cluster copied itself into it. Pinning the first id for good would break a restore, which may change
the id. Following a majority of the endpoints would move a host to a foreign cluster that has two of
three. So a new id needs a majority that includes a former member of the old cluster.

## Configuration

A host compares itself with the first 64 host records, not with all: a fleet's start would read 2,000
records 2,000 times. Only a host that responds counts, or a stopped fleet could never restart with
another transport. The comparison is repeated after registration, when the later of two hosts exits.
0.4.0 does not record its transport, so a difference from such a host is not detected.
