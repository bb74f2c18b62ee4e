# Journal

One file for each design decision: the problem, each option with its numbers, and the wrong guesses. The figures are those of its time.
[bugs/](bugs/) has one file for each bug.

## Where the time goes

| entry | subject |
| --- | --- |
| [time-tables](time-tables.md) | The main job at full size, beside its limit, and the question behind each run on real machines |
| [drain-time](drain-time.md) | How the product measures a drain's limit and time |
| [real-machines](real-machines.md) | What broke on real machines in 0.3.0 to 0.5.0 |
| [baseline](baseline.md) | The first working version, what each later change gained, and the figures of earlier releases |
| [first-comparison-with-060](first-comparison-with-060.md) | Drains and channel loads in 0.7.0 and 0.6.0: an early regression of `rack-drain`, and [the final code](first-comparison-with-060.md#the-final-code-against-060), also against the first working version |
| [fleet-scale](fleet-scale.md) | What one host pays for the size of the fleet |

## The cut and the handoff

| entry | subject |
| --- | --- |
| [snapshots-and-fencing](snapshots-and-fencing.md) | What was read on consistent snapshots and epochs, and what was taken |
| [cut-alignment](cut-alignment.md) | The source seals at once, and waits for no marker |
| [late-frames](late-frames.md) | Frames that reach a sealed source are forwarded |
| [direct-mappings](direct-mappings.md) | Same-host mappings fall back to streams before the cut |
| [handoff-timeout](handoff-timeout.md) | How long each side of a handoff waits |
| [blackout](blackout.md) | What a guest's pause consists of |
| [counterexamples](counterexamples.md) | Schedules that broke the design, and the rule that each changed |
| [forgetting](forgetting.md) | When ended attempts, gone peers and destroyed VMs can be forgotten |

## Copying memory

| entry | subject |
| --- | --- |
| [convergence](convergence.md) | Throttling and the cut follow measured rates |
| [peer-writes](peer-writes.md) | When to copy the pages that peers write. Its forwarding in rounds is **superseded** by [write-stream](write-stream.md) |
| [write-stream](write-stream.md) | Forwarding at the path's rate, staging at the destination, and holding peers for one round |
| [pre-copy](pre-copy.md) | Guests that dirty memory faster than the link carries it. Its throttle is **superseded** by [convergence](convergence.md) |
| [page-transfer](page-transfer.md) | Threads, system calls and frames of the page transport |
| [page-compression](page-compression.md) | First copies are compressed on idle cores, and untouched memory is skipped |
| [changed-blocks](changed-blocks.md) | Later copies carry only the blocks whose hash has changed |
| [page-pacing](page-pacing.md) | Pages are paced so that they build no queue, also on hosts that pause |
| [late-hosts](late-hosts.md) | Why a source sends less than a bare copy on real machines, and how the rate of a host that loses CPU time grows |
| [first-touch](first-touch.md) | The cost of a destination's first store to a page |
| [copy-interference](copy-interference.md) | How a copy delays the host loop |
| [cipher](cipher.md) | AES-GCM with vector instructions under Debian's OpenSSL |

## Scheduling a drain

| entry | subject |
| --- | --- |
| [rack-scheduler](rack-scheduler.md) | A drain's sources are scheduled from one view. Its solver is **superseded** by [plan-edits](plan-edits.md) |
| [share-attribution](share-attribution.md) | Which bottleneck a queue or a loss belongs to, and which of the scheduler's rules matter |
| [group-moves](group-moves.md) | The scheduler moves peers together, and finds a slow rack or a lone VM's slow host |
| [plan-edits](plan-edits.md) | The scheduler edits the sources' plans, and makes room for large VMs; a dry run samples pages |
| [placement](placement.md) | Packing, pairing and patched hosts |
| [placement-groups](placement-groups.md) | Peers and affinity groups stay together, and plans make room |
| [rollouts](rollouts.md) | Patching a fleet from one record, host by host |
| [command-times](command-times.md) | Each new command through the CLI, the API and Python, in a fleet with many groups |
| [late-binding](late-binding.md) | Fixed quotas on spare hosts. **Superseded** by [rack-scheduler](rack-scheduler.md) |
| [destination-liveness](destination-liveness.md) | Placement probes the hosts that it depends on |
| [drain-concurrency](drain-concurrency.md) | How many attempts a source runs at once |
| [migration-order](migration-order.md) | The order in which a host's VMs move |
| [staggered-start](staggered-start.md) | Sources do not cut in step |

## Channels and the host loop

| entry | subject |
| --- | --- |
| [channel-transport](channel-transport.md) | UDP with DTLS, against TCP with TLS |
| [epoll-or-io-uring](epoll-or-io-uring.md) | System calls for channel packets |
| [batch-interval](batch-interval.md) | One rule for the flush interval |
| [batching](batching.md) | When a host sends its frames. **Superseded** by [batch-interval](batch-interval.md) |
| [loss-recovery](loss-recovery.md) | Selective repeats |
| [congestion](congestion.md) | Reordering, and a window for each link |
| [backlog](backlog.md) | Backlogs on a link with spare capacity |
| [late-streams](late-streams.md) | Backlogs yield to streams that are on time. Its window's rules are **superseded** by [backlog-guarantee](backlog-guarantee.md) |
| [backlog-guarantee](backlog-guarantee.md) | No delay starves a late stream |
| [stream-windows](stream-windows.md) | Windows and send logs follow the bandwidth-delay product |
| [receiver-feedback](receiver-feedback.md) | A busy host asks for batches, and slows floods |
| [incast](incast.md) | One host under the retries of a thousand |
| [retry-collapse](retry-collapse.md) | A budget for retries |
| [catch-up](catch-up.md) | Clearing a backlog after a pause |
| [io-threads](io-threads.md) | A busy loop moves its sessions to I/O threads. Its rule for when is **superseded** by [line-rate](line-rate.md) |
| [line-rate](line-rate.md) | The I/O threads follow CPU time, and what limits a host at 2.5 GB/s |
| [datagram-count](datagram-count.md) | Records share a message, probes wake no host, and the loop does less for each operation |
| [long-waits](long-waits.md) | Waits of tens of seconds with no fault |
| [path-mtu](path-mtu.md) | Paths that drop large packets |
| [handshakes](handshakes.md) | The sessions that a drain opens |
| [session-memory](session-memory.md) | The memory of an idle link |
| [scheduling](scheduling.md) | Thread priorities during a drain |
| [stall-tail](stall-tail.md) | The tail of the stall on idle cores |
| [loop-cores](loop-cores.md) | A core for each host loop |
| [send-latency](send-latency.md) | Metrics for the latency promise |

## The directory and commands

| entry | subject |
| --- | --- |
| [directory-generations](directory-generations.md) | Safety across a restore of etcd |
| [directory-restore](directory-restore.md) | Restores that rested on timers. **Superseded** by [directory-generations](directory-generations.md) |
| [etcd-batching](etcd-batching.md) | Shared requests, and listing the fleet |
| [etcd-failover](etcd-failover.md) | Retries after a member fails |
| [etcd-overload](etcd-overload.md) | Admission of a fleet's requests |
| [late-commands](late-commands.md) | Late copies of an operator's command |
| [joining-backoff](joining-backoff.md) | How 10,000 hosts join a generation |
| [repeated-starts](repeated-starts.md) | One host at a time plans a drain |
| [atomic-commands](atomic-commands.md) | A command for many hosts is one transaction |
| [host-reports](host-reports.md) | A draining host reports only changes |
| [recovery-storm](recovery-storm.md) | One voucher listens, elections restart no watches, and a large drain yields |
| [idle-hosts](idle-hosts.md) | Standby watches replace the poll of each second |
| [bulk-claims](bulk-claims.md) | VMs are claimed in batches after a restart of etcd |
| [attempt-pacing](attempt-pacing.md) | Attempts slow down when etcd does |
| [drain-answers](drain-answers.md) | What a cordon or a drain may report |
| [recorded-answers](recorded-answers.md) | When `migrate` may answer |
| [host-list](host-list.md) | Listing hosts and VMs |
| [fence-and-start-guards](fence-and-start-guards.md) | Guards on a fence and on a host's start |

## Guests, the API and resources

| entry | subject |
| --- | --- |
| [native-guests](native-guests.md) | Guests as confined processes |
| [guest-runtime](guest-runtime.md) | Mappings, random bytes and large images |
| [one-round-trip-rings](one-round-trip-rings.md) | The sender writes into the receiver's pages |
| [listening-ports](listening-ports.md) | Backends that accept guests, and learn of lost ones |
| [guest-client](guest-client.md) | Following a VM from a client |
| [guest-stream](guest-stream.md) | Pipelined guest calls |
| [api-threading](api-threading.md) | The API's threads |
| [api-roles](api-roles.md) | Roles and the audit log |
| [key-and-certificate-lifetimes](key-and-certificate-lifetimes.md) | Expiry and rekeying |
| [memory-account](memory-account.md) | One account of a host's memory |
| [resource-limits](resource-limits.md) | Descriptors, memory and threads that run out |
| [input-parsing](input-parsing.md) | Scenario and configuration files |
| [cluster-start](cluster-start.md) | Starting many hosts on one machine |

## Testing and building

| entry | subject |
| --- | --- |
| [simulator](simulator.md) | The simulator's design |
| [checker-evidence](checker-evidence.md) | What the checkers record |
| [promise-record](promise-record.md) | The promises of 0.7.0 against an independent record |
| [notification-evidence](notification-evidence.md) | Evidence for each notification |
| [workload-state](workload-state.md) | Where the workload keeps its state |
| [benchmark-faults](benchmark-faults.md) | Faults that land in a phase |
| [answers-under-test](answers-under-test.md) | Answers and restores in the model and the swarm |
| [design-review](design-review.md) | A reading of the code against the protocol |
| [fatal-check-audit](fatal-check-audit.md) | Which fatal checks input can reach |
| [supported-versions](supported-versions.md) | Feature bits, and the end of support for hosts before 0.6.0 |
| [build-time](build-time.md) | The loop of edit and test |
