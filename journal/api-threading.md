# The API's threads

## The problem

Up to 2,000 hosts run on a few machines whose `pid_max` is 32,768, and nothing may block a host
loop. The API must therefore be small when idle, and do its TLS, parsing and directory reads
elsewhere. All times here are from a 32-core machine with a load average of 25 to 90, so only the
ratios and the counts mean much.

## The server

| option | result |
| --- | --- |
| gRPC's synchronous or callback API | Not built. Each keeps a pool of threads, and a waiting `take_pending` would hold one of the former's |
| One completion queue with the generic service, on one thread (chosen) | Handlers are registered by their message types, need no generated service code, and run on an executor: the host loop, the control thread, or workers that exist only while they have a call |

The wrong guess was that this would give a handful of threads. The first host had 49. Of those, 32
belonged to gRPC 1.51's event engine, which starts one per core and has no setting.

| option | threads of an idle host | cost |
| --- | --- | --- |
| leave it | 45 | About 700 hosts fill `pid_max` |
| define `gpr_cpu_num_cores` and `gpr_cpu_current_cpu` in the program (chosen) | 16 | Two lines. If a later gRPC ignores them, only the threads come back |
| install an event engine of our own | not measured; 2 fewer by design | 170 lines, and it must abort if a later gRPC asks it for I/O |

An idle host now has 4 to 6 MiB of anonymous memory and uses 0.13% of a core. `vm show` fell from
59 ms of system time to 19 ms, since the CLI started those threads too.

## Guest calls

`api_benchmark`, the range over three runs:

| call | p50 |
| --- | --- |
| an RPC that does nothing | 187 to 325 us |
| `get_port` | 156 to 300 us |
| `notify` between two hosts | 273 to 335 us |
| `allocate_port` | 2.0 to 2.5 ms |

`strace` shows one `sendmsg`, one `epoll_wait` and one `recvmsg` per call, so a call costs one RPC,
and a streaming method was not built [until later](guest-stream.md).

A call that names a VM also reads etcd. Using the name that the host already knows would remove
that read, but after `vm destroy` and `vm create` of one name it would offer a port to the dead VM
and report success. So etcd is asked first, and the known name is used only if etcd has not answered
within 50 ms.

Debian's Abseil checks each of gRPC's mutexes for deadlock. Turning that off was expected to matter,
and did not: about 2% of the client's profile, and no change in the medians beyond the noise. It
stays off because a report aborts the process.
