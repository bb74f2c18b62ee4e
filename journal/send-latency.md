# Showing the latency promise in production

## The problem

Only `bench` measured latency. On a real deployment a `notify` was blocked for 75 s with no metric,
alert or log line, and a move that delayed its peers by 270 ms was reported as "paused for 2.4 ms".
A saturated notification costs about 90 ns at both ends together, so 2% is under 2 ns.

## A time for each operation

| option | result |
| --- | --- |
| Read the clock in each call | Not built: one read costs about ten times the budget |
| Store a time in each log record | Not built: the record is also the format in which a log migrates to and from 0.4.0 |
| Reuse the round-trip sample | Not built: Karn's rule drops exactly the operations that were sent again, and it starts at transmission |
| Two times for each stream, from the clock read of the vCPU's slice | Chosen. 24 bytes for each stream, and one histogram update for each acknowledgment |

With two times, operations from a third slice take the second's. That overstates, and never hides, a
stall. The oldest operation is found among the streams that the timeout monitor holds, since a walk
over all streams would itself stall the host loop.

The cost is the share of `perf record -e cpu-clock` samples on the host threads whose inline stack
(`addr2line -i`) includes this code. It omits any cache miss that the larger stream causes elsewhere.

| traffic | of all samples, three runs | of user-space samples |
| --- | --- | --- |
| `channel_benchmark`, saturated phase | 0.52%, 0.63%, 0.70% | 0.76% to 0.99% |
| `bench`, 500 VMs and 100,000 notifications per second on a host | 0.32%, 0.42%, 0.28% | 0.39% to 0.52% |

Five alternating runs with the four statements removed could not resolve it on a busy machine: 8.0 to
11.8 million notifications per core-second without them, and 9.5 to 11.7 million with them.

## A move's peer stall

The source cannot see it, because the wait is on the peer's host. Each route keeps the longest latency
since the VM's PREPARE, the reply to the destination's marker carries it, and SETTLED takes it to the
source. That adds no message. It omits the first round. For one drain of `smoke.toml`, `drain report`
gave p50 3.80 ms and max 10.3 ms, and the workload's own probes 3.61 ms and 10.4 ms.

## Who reports a lost VM

| option | result |
| --- | --- |
| The host that fences, or the successor, counts the VMs that died | After a power failure every host reads every VM record, and the count is lost with a restart |
| A separate endpoint that reads the directory | The alert is silent unless the operator adds a scrape job |
| The first two unfenced hosts by name count all VMs when they are scraped | Chosen. It needs no state or configuration, and the alert ends when the VM is destroyed |

## The bottleneck

The egress scheduler notes what each attempt waits for: the host's token bucket, the path's, or a full
window. The wrong guess was that a full window means a slow destination. Behind a 2 MiB/s `tbf`, BBR
kept a queue of 0 to 16 ms, the window stayed full, and the slow path was reported as the destination.
Requiring the queue to exceed the probes' noise failed too, since that queue oscillates. A full window
now counts as the path whenever the probes wait for over 2 ms.

The label is the scheduler's belief, and can be wrong. With two attempts on a simulated 32 MiB/s link,
the older one lowered its path's rate while it was alone, stayed near 16 MB/s, and reported the path.
Only the younger one reported the link.

The test of the slow path also showed "1.3 s left" for a drain that needed about 8 s more, since the estimate averaged
over the whole drain. With a window of a quarter of the estimate, it showed 5.2 to 6.1 s.

## The metrics server

Debian builds civetweb, the server of prometheus-cpp, without IPv6. cpp-httplib or libmicrohttpd would
add a library to both packages for one page, so the daemon answers that one request itself.
