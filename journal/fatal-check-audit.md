# Which fatal checks can input reach?

A host that aborts loses its VMs. A model read each `CUTOVER_CHECK` of `src/base`, `src/core`, `src/io` and `src/daemon`, the uses of `optional::value`, each thread's start, and the uses of `at` whose key
can come from a request, a peer or a record. This was reading, not proof.

| reachable from | checks | result |
| --- | --- | --- |
| A failed allocation | TLS sessions, certificates, cookies, ciphers | [Fixed](bugs/bug-openssl-allocation-ends-host.md) |
| A failed system call | `uring_io.cc`, `splice_pipe.cc` | [Fixed](bugs/bug-failed-system-call-aborts-host.md) |
| A failed system call at start only | `EventLoop`'s constructor, `signalfd`, `sched_getaffinity`, OpenSSL's providers | Kept: the host has no VM yet |
| Nothing but a wrong argument | `epoll_pwait2`, `epoll_ctl` beyond `ENOMEM` and `ENOSPC`, `getentropy`, libgcrypt on an open handle | Kept |
| An etcd reply with too few results | `TransactionResult::GetEntry` | Not reachable: `transaction_batch.cc` refuses such a reply |
| A request's prefix | `GetPrefixEnd` | Not reachable: each prefix ends with `/` |
| A stored incarnation of 0 | `EncodeHost` | Not reachable: `DecodeHost` refuses it |
| Imported events, and result codes from peers or state | `Vm::RunSlice`, `GetResultName` | Not reachable: the import and the frame's parser check them |
| A second VM of one id | `VmSet::Add`, `Router::Attach` | Not reachable: creation and RESERVE both refuse an id that is resident or arriving |
| A reply that quotes a peer | the packet size in `session_network.cc` | Not reachable: `Link::AppendControl` drops it |

`operator new` and gRPC's own allocations still end the process if they fail. Only [the account](memory-account.md) prevents that.

## The directory's generations

A second reading covered the attachment, the report, the ring, the opener and the claim audit: their checks, their indexing of a transaction's results, and what they allocate.

| reachable from | checks | result |
| --- | --- | --- |
| A stray or damaged key that fails an unconditional transaction | `GetEntry`, and unchecked uses of `results` | [Fixed](bugs/bug-stray-directory-key.md) |
| A request before the attachment has started | `shared_attachment.cc` | Not reachable: the daemon makes none until `CheckEndpoints` has succeeded, which starts it |
| A peer with incarnation 0 | `EncodeHost`, for a stub | Not reachable: the report skips such a peer, and every other record has passed `DecodeHost` |
| An unreadable host record | the dereference in `OpenIfReported` | Not reachable: such a record counts as awaited first |
| A VM record that names a host that was not read | `GetHostEntry` | Not reachable: `Decode` tests the name first |
| Nothing but a wrong argument | `getentropy` in `datagram_handshaker.cc` | Kept |

| uncharged memory | grows with | result |
| --- | --- | --- |
| The report's claims, and the audit's checks | the host's VMs: 2.7 KB each, measured with 4,000 | [Bounded](bugs/bug-unbounded-report.md) |
| The report's reads of peer hosts | the hosts that it has links to, with one request each | Kept |
| The host loop's listings: the opener's, a stopping host's, and the loss check of a finished drain | the fleet's hosts or VMs | [Limited](bugs/bug-unlimited-loop-listing.md) |
| The listing for a cold start | the fleet's hosts | Kept: the host has no VM yet |
| The ring, a voucher's round, and a drain's candidates | | Each is read with a limit on its keys |
