# Resource limits

## The problem

Two experiments on 0.4.0 lost running VMs.

- With 20 spare descriptors and 40 clients, a host never accepted an API connection again, even
  after the limit was raised. `host fence` then accepted it. gRPC 1.51 does not re-arm its listener
  after `accept` fails with `EMFILE`.
- A destination whose `RLIMIT_DATA` left 16 MiB beside a 256 MiB VM admitted the VM and aborted. The
  guest's `mmap` was the only check, and threads, with 8 MiB of stack each, started on first use.

## Descriptors

| option | result |
| --- | --- |
| Raise the limit | Moves the failure |
| Restart the gRPC server | Nothing reports the failure, and a restart ends every call |
| Accept in our own thread, and pass the sockets to gRPC | Chosen. It also lets the host keep descriptors for peers and etcd |

A reserve of a quarter of the limit was the first design. An idle host holds dozens of descriptors,
so under a low limit that would refuse every client for good. The reserve is a quarter of what is
spare.

## Memory

Guest pages are allocated on first write, so a cgroup or the machine runs out long after admission,
and the kernel then kills the host. No handler can recover from that. Admission therefore counts the
unwritten pages of resident guests, bounded from `/proc/self/statm`; `mincore` would be exact, but
walks every guest's page tables on the host loop. It leaves 64 MiB, and 1/256 of the new VM. In the
experiment above the destination now refuses with "272 MiB, needs 321 MiB", and the drain uses
another host.

A local cluster declares 256 GiB for each of many hosts on one machine, so it overcommits: there,
only written pages count against a shared limit. `overcommit_memory` defaults to that for a host on
a free loopback port, which keeps 0.4.0's cluster directories working.

Only physical memory is fatal at start. The other limits can change while a host runs.

## Threads

Starting all 12 page threads at once would cost a machine with 400 hosts 4,800 threads. So only the
threads that have no substitute start with the host: send, reclaim, control and urgent pages. A page
connection whose thread cannot start uses the urgent one, and an API call with no worker is
cancelled, which sends the client to another host.
