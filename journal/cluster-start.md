# Starting many hosts on one machine

`cutover cluster up` issues the hosts' certificates on eight threads while etcd elects a leader, and then
keeps four hosts per core starting. Figures are from a 32-core machine under other load.

| hosts | load 13 to 33 | load 75 to 102 | etcd calls per host | etcd's sockets per host |
| --- | --- | --- | --- | --- |
| 93 | 0.8 s | | | |
| 100 | 1.1, 1.4, 1.5, 2.9, 3.1 s | 3.1, 3.2 s | 7.0 | 1.8, with etcd's own files |
| 500 | 3.9, 4.1, 5.7, 6.4 s | 5.3, 5.6 s | 7.0 | 1.2 |
| 1,500 | 9.9 s | 13.8, 15.4, 16.4, 23.8 s | 7.0 | 1.1 |
| 2,000 | not run: see below | | | |

The time is the hosts' own start: 50 to 70 ms of CPU each, mostly in the kernel, the dynamic linker
and OpenSSL, against 14 ms in the three members together. An idle host uses under 0.1% of a core and
4 MiB of its own, and three idle members 0.2 cores with 100 hosts and 0.3 with 1,500.

## Threads were the limit

The expected limit was etcd. The real one was `kernel.pid_max`, 32,768 here: gRPC 1.51 starts one idle
thread per core, so a host had 45 threads and about 700 hosts would have used every process id.

| option | threads per idle host | verdict |
| --- | --- | --- |
| gRPC's default | 45 | |
| An own `EventEngine` with one thread | 13 | 150 lines that would abort under a gRPC that gives its engine I/O. Removed |
| Reporting one core to gRPC (`rpc/grpc_runtime.cc`) | 16 | Two lines. Kept |

2,000 hosts therefore need a higher `pid_max`. Since running out breaks every other program too, the
launcher counts the threads of its first host and refuses a cluster that cannot fit.

## Members that start together wait for each other

For 2 s of a 2.3 s start, etcd used no CPU. A new member asks each of the others whether it is already known, and one that listens but is at the same
step answers only by a timeout of 1 s. Starting each member once the one before has created its log took `cluster up` with eight hosts from 2.28, 2.25 and 2.22 s to
0.44, 0.48 and 0.51, alternating.

## Ports and process ids

Hosts bind port 0 and report their addresses. An etcd member's ports must be known beforehand and
survive its restart, and a port that the kernel picks is in the ephemeral range, where any outgoing
connection can take it meanwhile. So members get random ports below that range.

A process is started with `vfork`, because `posix_spawn` cannot set the parent-death signal that ties a
benchmark's hosts to it. It is signalled through a pidfd, after its start time has been checked.
