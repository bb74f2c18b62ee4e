# Injecting faults exactly, silently and without root

## Problem

The window between RELEASE and the guest's first instruction is microseconds long. A fault that is sent when a log line or a metric
shows the phase lands milliseconds later, in a settled VM, and tests nothing.

## Landing in the phase

| option | why not, or what it costs |
| --- | --- |
| Watch from outside, then signal | Late by at least two wake-ups, which is longer than `cut`, `ready` and `released` |
| The host applies the fault itself | Exact for its own death, but `count = 1` needs one winner among 40 hosts that cut at once, and the target may be on another machine |
| **The host blocks in the observer and asks the coordinator** | One round trip for the winner and for each loser until the triggers are withdrawn. Chosen |

Three details keep the blocked time short, since it counts against the healthy latency of the host's other VMs:

- A kill does not wait for the exit. The kernel first frees the guests, which takes far longer than the signal.
- The etcd leader is polled in the background. Asking at the hit would wait out a timeout whenever another member is paused.
- The control connection has its own thread. Otherwise a host could not be partitioned while it is the one that blocks.

## Partitioning etcd

A wrapper around the key-value store interface was the first plan. It cannot isolate the leader from its followers, and it hides
the client's failover, which is what a partition should test. So links to etcd go through a TCP relay.

A relay in front of each member is not enough. In etcd's transport a member dials each peer and *receives* on that connection, so
holding the connections to the leader stops only what the leader sends. The relay must also hold those that the leader dialled, and
all members dial the same advertised address with opaque TLS. Giving each member different peer addresses changes the cluster id,
and Go ignores proxy variables for loopback. The relay therefore finds the dialling process through `/proc/net/tcp` and
`/proc/PID/fd`, which is why such faults need all members on one machine.

## Fencing a machine that has gone silent

The coordinator cannot tell a dead machine from a partitioned one, and a fence is a claim of death. So each machine holds a lease:
it kills its own nodes once its newest answered heartbeat is older than the silence timeout, and the coordinator fences only
after that timeout and a margin. This stands in for a power controller. The product's own safety rules use no lease.

## The backlog after a pause

On a machine with a load average near 90, three of four runs of `faults-at-peak` exited 3, with healthy maxima of 258 to 323 ms
(the fourth: 127 ms) and no violation. The first guess was a slow handoff. In the two runs that were examined, the operation was the
paused backend's own, scheduled as it continued: it waited behind 3 s of overdue operations, about 230,000. A profile of the catch-up
was bound by CPU on the backend's loop and flat: the program and its hypercalls 55%, `sendmmsg` 16%, receiving 9%, and `memmove`
19% across them.

The generator could issue new operations ahead of overdue ones, which would remove the wait from the figure. That was not done,
because it changes the workload to pass the test. Only a lower cost per operation shortens the catch-up.

## Faults at the peak of a drain, in 0.4.0

[`faults-at-peak.toml`](../scenarios/faults-at-peak.toml) injects six faults into one drain. Each seed ran once at commit ae6c4b7, on the
second machine, and all ten exit 0 with no violation. Seven also meet the target of 100 ms.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `healthy_latency_ms.max` | 156 | 103 | 91 | 68 | 91 | 74 | 70 | 62 | 77 | 117 |
| `baseline_stall_ms.p50` | 1.4 | 0.8 | 0.8 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |

The baseline is taken before any fault, and is about 0.7 ms when the machine has its cores to itself.
