# Which destinations are alive

## Problem

A host that is powered off keeps its records, and an empty one looks like the best destination. With 40 of them beside four live hosts, a dry
run reported a fit on dead hosts, `migrate` spent its three attempts on them, and a drain reached its abort limit without moving a VM.

## Options

| option | result |
| --- | --- |
| Leases or heartbeats in etcd | Not built. The load grows with the fleet, 0.4.0 hosts write none, and a host that reaches etcd may still be cut off from the source |
| A record written at shutdown | Not built. It misses power loss, pauses and partitions |
| Probe every host, as `host list` does | Not built: about 10 s of CPU time for 2,000 hosts ([host-list.md](host-list.md)) |
| Probe the best host, then the next | Not built: one timeout for each dead host, so 40 s for a rack |
| **Probe the hosts that the choice uses, and widen the group for each that is silent for 250 ms** | With 40 dead hosts, on real processes: `migrate` 0.8 s and the drain 0.8 s, with no failed attempt. Among 2,000 fake hosts with the same 40, a dry run takes at most 9 probes |

The host that plans is rarely a source, so its own view of a partition is the wrong one. It asks the source to ping instead, with the
introduction message that 0.4.0 already answers. If the source is silent too, its own ping decides. A destination that several sources share is
probed from each, since one probe missed a partition from the others. A host that is silent toward three sources counts as down.

## What failed

- A source answers an introduction for a dead host only after 400 ms, so at 250 ms the planner took it for silent and pinged for itself, across
  the partition. The planner now pings the source as well.
- Probing a planned host that had just aborted held up the next choice for 250 ms.
- With answers that simply expired, `drain update --max-in-flight` returned before the new attempts had started. A host in use is now probed
  again before its answer expires.
