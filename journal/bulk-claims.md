# Claims in batches

## The problem

After a restart of all etcd members, each host claims each VM. That took one or two logged transactions with three reads each, and another read at the opening. With 80,000 VMs, drains stood still for about 70 s.

## Options

| option | verdict |
| --- | --- |
| One digest of a host's settled VMs in place of their claims | Not built. A host of 0.6.0 reads a VM without its own claim as lost, and the handoff's rules read claims too, so it needs a negotiation and a new model |
| **The same claims, up to 120 in a transaction** | Chosen. It changes no rule: the transaction has the compares and puts of its transitions, and equals their sequence |

A VM in an attempt, and any whose record is missing or names another host, is claimed by itself as before. Batches begin at 16 VMs, and pause while etcd is slow. The audit at the opening reads in batches too.

The test of the request count found another cause: a host's first loss of etcd started the audit of all its VMs, which then raced with their claims.

## Result

A host with 1,000 VMs makes under 150 requests from a restart to the opening, with its polls. It made over 2,000.

## A dead rack

`drain --rack` needed an open directory, so a dead, unfenced rack blocked it for every other. Fencing that rack adds no knowledge of other racks' hosts.
So the command now runs once the recovery is 8 s old, if the awaited hosts have their own records, in at most two other racks.

It can omit a host that is newer than a restored backup, is silent, and is known only to the silent racks. The opening has the same gap. Requiring that no three consecutive hosts of the ring are silent would close it,
but by calculation would block every second such drain in a fleet of three racks of ten hosts.
