# The first touch of a destination's memory

## Problem

The first real runs moved memory at 0.1 to 0.3 GiB/s and 7 to 12 CPU s/GiB, far from the transport's own figures, and one
`rack-drain` made no progress for 14 s.

The test machine is a virtual machine whose balloon device has free page reporting: a page that stays free for a few seconds goes
back to the outer host, and its next touch faults there, 4 KiB at a time, even inside a huge page. A program that only touches 1 GiB
of new huge pages on one thread ran at 0.23, 0.71, 0.55, 0.33, 6.7 and 2.4 GiB/s in six consecutive tries, depending on whether the
kernel handed it pages that some process had just freed. So the benchmark was measuring the outer hypervisor, and what else had run
in the last seconds.

## Options

| option | result |
| --- | --- |
| Touch and free the memory before the run | Not built: the warm-up is as long as the reporting delay, so the pages would be gone again |
| Hold it, and free it just ahead of the destinations' faults | Not built. It would keep the guest kernel's fault and zeroing in the figure, but the kernel chooses which free page a fault gets |
| **Destinations allocate and touch guest memory of the expected sizes during set-up** | Chosen. It matches QEMU's figure, whose destination is preallocated, and a real hypervisor, which owns its memory |

`single-vm`, alternating, on a machine with a load average near 60 from other work:

| | GiB/s | CPU s/GiB |
| --- | --- | --- |
| prefaulted | 1.48, 1.42, 1.49 | 1.35, 1.22, 1.21 |
| `--no-prefault` | 0.28, 0.24, 0.29 | 6.93, 6.84, 5.81 |

That was no gain of the product, since only `bench` could do it.

## The daemon's reserve

| option | result |
| --- | --- |
| Populate a VM's memory when it is admitted | Not built. It helps a queued attempt and not the first, and its faults compete with the copy |
| Zero and reuse the memory of VMs that left | Not built. A destination has none, and a fault in the zeroing would expose a tenant |
| Populate, then `MADV_FREE`, so that the kernel reclaims it by itself | Not built. Pages that a guest then writes would count as available until reclaim scans them, which would mislead admission |
| A pool that `mremap` moves into each VM | Not built: it takes the exclusive mmap lock on the host loop |
| **A populated range at the start of a large inaccessible mapping, from which VMs are cut** | Chosen. Taking from it needs no system call, and the thread that fills it never touches a guest's memory |

A drain that sends a host more than its reserve pays the page faults for the rest.

`single-vm`, alternating, on a machine that was busy with other work:

| | GiB/s | CPU s/GiB |
| --- | --- | --- |
| with the reserve | 6.3, 11.1, 12.0 | 1.22, 0.97, 0.89 |
| `memory_reserve = 0` | 0.64, 0.70, 0.63 | 5.25, 4.71, 5.17 |
