# Design review

One reading of `src/hypervisor`, `channel`, `vm`, `migration`, `host`, `drain`, the directory's
transitions and the API's services against [the protocol](../docs/protocol.md), and a search of the
whole tree for repeated logic, dead code and false documentation. The transport's TLS code, the
workload and the report were searched and not read.

## Defects

`src/host/host_test.cc` has a test for each, which fails without its fix.

| schedule | effect | fix |
| --- | --- | --- |
| A RESERVE has an invalid size and a name that fills the packet | The REJECT quotes the name, exceeds a packet, and aborts the host | The host validates names first. The API had a second, stricter copy of that check, which is gone |
| A redirect has an address that fills the packet; a later one raises the epoch; a route query follows | The answer exceeds a packet, and aborts the host | `HostRef::FromProto` truncates the name and the address |
| `CreateVm` has the id of a VM that is arriving, and RELEASE comes before the directory's refusal | Two copies with one id abort the host | The id is refused at once |
| More than 4,096 guest calls arrive between two slices | Only the last is refused | Each call records whether the queue was full |
| A client retries on a timeout while its VM is sealed | Only a slice removes calls, so the queue grows without bound | A full queue that no slice serves answers `UNAVAILABLE` |

The packet fuzzer had not found the first two, probably because it edits real packets and none has a
long text.

One test had become too lenient. To accept a VM lost during an attempt toward a destination that had
been rebooted earlier, the history check accepted a safe reboot at any time. That includes a reboot
after the source's death, when the destination may hold the only copy. Only earlier reboots count now.

## What the reading missed

It found no schedule that loses an acknowledged operation or runs a VM twice, and there was one: the
source reclaimed on a fence in a stale view of an earlier attempt
([counterexamples](counterexamples.md)). The reading had checked that each *verdict* is permanent, so
that a stale one is harmless, and had not asked which attempt the fence bit belongs to. The swarm
found it. A second pass over every use of a possibly stale view (route
look-ups, inquiries, listings, the destruction of a lost VM) found no other.

## False documentation

| statement | the code |
| --- | --- |
| P4: a guest returns to its source if the destination dies before its gate opens | The source frees its copy on RESUMED, half a round trip earlier. The promise now says "before it has run the guest" |
| The source stops changing a sealed VM, and its markers leave with FINAL | That is `peers-resend`. By default both copies apply late frames, and markers leave with RELEASE |
| A call toward a lost VM fails with `remote_gone` | A notify fails with `port_not_bound` |
| A `suspended` VM runs on neither side | It still runs if its attempt names a fenced destination and has not sealed |
| Probes tell an idle peer of a lost VM | Route checks do too, and were not described |

## Repeated logic and dead code

A search for repeated runs of lines found 125 pairs, all alike in shape only. The real twins differed
in text, and were found by listing functions and types with the same name or job.

| twins | outcome |
| --- | --- |
| The check of a `VmSpec`; of a list of host names; `IsInHandoff`; a random id; starting a marker broadcast | One of each remains |
| Grouping VMs by link, for route checks and for announcements | `LinkBatches` |
| `ByteQueue` and `ByteBuffer` | First both stayed: one frees itself when empty, since a host has thousands, and the other lends space to a read and keeps it. `ByteQueue` now does both, and the caller chooses |
| `ParseHostPort` and the parsing in `SocketAddress::Resolve` | First both stayed, because they were in different layers. `ParseHostPort` moved to `base`, and `Resolve` calls it |
| `GuestCall.is_retry`, `SourceHandoff::IsAwaitingReady` | Never read; removed |

No file is above 600 lines, and no library includes a header of a later one; only tests do.

## First left as it was, and fixed later

| finding | fix | test |
| --- | --- | --- |
| Tombstones and streams toward gone peers only grew | [Forgetting](forgetting.md) | `forgotten_state_test.cc` |
| `RouteTable` built INQUIRE, a message of the migration layer | It calls a handler that `Migrator` sets | |
| `OutgoingMigration` was the largest class of the core | The reservation, PREPARE and frame forwarding are separate | |
| A VM that had outlived 1,024 peers needed etcd for each new one, and lost its protection on a 0.1.0 host | It keeps their ids, in a format that 0.1.0 reads | `NewPeerNeedsNoDirectory`, `GonePeersTest` |
| A message about a VM with no record made a host poll etcd without end | The check ends, and pruning waits for the next tombstone | `VmWithNoRecordIsNotPolled` |
| A cancelled attempt kept its place in the 5 ms pacing, so a cancelled drain of 1,024 delayed the next attempt by 5 s | An attempt takes its interval when it begins | `CancelledAttemptsDoNotDelayALaterOne` |
| Concurrent single migrations all chose the emptiest host | [Placement](placement.md#single-migrations) | `ConcurrentMigrationTest` |
| On a network slower than 10 ms, a planned fault made hosts log nearly every operation | At most 20,000 records under 100 ms. Later ones count as healthy, which cannot reach the 200 ms bound | `LatencyRecorderTest` |
| `migrate`'s wait for the directory had no test | A scripted server delays the record | `MigrateOperationTest` |
| A 0.1.0 receiver got a lost window at 4 KiB per timeout | [The timeout repeats the newest operation](loss-recovery.md) | None with such a receiver; traced by reading |
| Page threads at a low priority shared mutexes with the host loop | `DeferringMutex`, and snapshots of the trusted CAs and the injected faults | `DeferringMutexTest` |

## The changes for 0.2.0

A further reading, of everything above and of the work on the blackout and the catch-up, found nothing that loses an operation or runs a VM twice.

| finding | fix | test |
| --- | --- | --- |
| `migrate` counted its host's attempts on top of a usage record that showed them, and refused a VM that fit | It falls back to the reported usage | `MigrateFillsADestination…` |
| Forty attempts that continued at once could send 10 MiB of inline rounds through the peers' socket | Two at a time | `InlineRoundTest` |
| Nothing made the loop decrypt while the send thread encrypted | | `EchoesStayInOrder…`, also under ThreadSanitizer |
| Cancelled attempts left a paced one waiting for their share of the link | The interval is computed again | `introduction_test.cc` |
| A reload installed a certificate whose test handshake had failed | The old one stays | `algorithm_filter_test.cc` |
| `AppendFields` repeated two layouts with no check; one constant served two purposes; one benchmark file had two jobs | A `static_assert`; two constants; two files | |

It also noted that `./dev test` leaves out three stages below four cores. That is intended, and it says so when it does.
