# Which fatal checks can input reach?

A host that aborts loses its VMs. A model read each `CUTOVER_CHECK` of `src/base`, `src/core`, `src/io` and `src/daemon`, the uses of `optional::value`, each thread's start, and the uses of `at` whose key
can come from a request, a peer or a record. This was reading, not proof, and did not cover the directory's generations, which were written at the same time.

| reachable from | checks | result |
| --- | --- | --- |
| A failed allocation | TLS sessions, certificates, cookies, ciphers | [Fixed](bug-openssl-allocation-ends-host.md) |
| A failed system call | `uring_io.cc`, `splice_pipe.cc` | [Fixed](bug-failed-system-call-aborts-host.md) |
| A failed system call at start only | `EventLoop`'s constructor, `signalfd`, `sched_getaffinity`, OpenSSL's providers | Kept: the host has no VM yet |
| Nothing but a wrong argument | `epoll_pwait2`, `epoll_ctl` beyond `ENOMEM` and `ENOSPC`, `getentropy`, libgcrypt on an open handle | Kept |
| An etcd reply with too few results | `TransactionResult::GetEntry` | Not reachable: `transaction_batch.cc` refuses such a reply |
| A request's prefix | `GetPrefixEnd` | Not reachable: each prefix ends with `/` |
| A stored incarnation of 0 | `EncodeHost` | Not reachable: `DecodeHost` refuses it |
| Imported events, and result codes from peers or state | `Vm::RunSlice`, `GetResultName` | Not reachable: the import and the frame's parser check them |
| A second VM of one id | `VmSet::Add`, `Router::Attach` | Not reachable: creation and RESERVE both refuse an id that is resident or arriving |
| A reply that quotes a peer | the packet size in `session_network.cc` | Not reachable: `Link::AppendControl` drops it |

`operator new` and gRPC's own allocations still end the process if they fail. Only [the account](memory-account.md) prevents that.
