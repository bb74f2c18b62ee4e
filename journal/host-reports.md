# A move's writes do not grow with its hosts

## The problem

A host's report listed all its VMs, and was rewritten up to twice a second on both sides of every move, as was the source's manifest. A move wrote 33 KB on hosts of up to 1,280 VMs,
a blocked drain of 1,000 VMs wrote over 1 MiB in 12 s although nothing changed, and a drain of over 10,000 VMs could fill etcd.

Hosts of 0.6.0 plan and report from `reports/HOST`, and any of them may serve a command.

## Options

| option | verdict |
| --- | --- |
| The planner asks the sources for their VMs | Not built. It costs 400 handshakes, a silent host has no list, and a host of 0.6.0 would see no VM |
| Keep the whole report, rewrite it rarely, and add a record of changes | Not built. A host of 0.6.0 would plan VMs that have left, and call a draining host unreachable |
| The whole report while some host runs 0.6.0 | Not built. No host knows that without reading the fleet, and a rollback makes it true again |
| One key for each VM | Not built. 80,000 more keys, and a status reads 16,000 of them |
| **A short report that 0.6.0 can read, and the list as a log beside it** | Chosen |

The short report has the moving VMs, and counts the others by their requirements, as 0.6.0 already did for very large hosts. So such a host plans them as `(unlisted)`, and its status lists only those that move.
Beyond about 100 different requirements, its dry run says that the report omits VMs. A list of up to 512 bytes stays in the report.

The log starts anew once its changes are as large as the list. The reason for which all queued VMs wait is stored once, so a pause rewrites no entry.

The manifest keeps its format, since it decides which VMs a drain has lost. It is written at once for an arrival, a destruction and the last move, and otherwise once for each sixteenth of its VMs.
The check for losses already takes a VM's own record as newer than the manifest.

## Result

| | before | after |
| --- | --- | --- |
| A blocked drain of 1,000 VMs with the longest names, in 12 s (`LargeHostTest`) | over 1 MiB | 28 KB |
| A VM replaced on a host of 40 or 1,000 (`VmListTest`) | the whole list | under 400 bytes |
| All keys and values of a move, 200 sources of 40 VMs on real etcd | | 1.1 to 1.2 KB |

## What still grows

- A usage lists its host's anti-affinity groups, and a report up to 4 KB of requirements. A move on a host with hundreds of groups writes those.
- Progress is written by time, so a move that takes many seconds writes up to 1.5 KB for each.
