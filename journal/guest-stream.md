# Pipelining guest calls

## The problem

`CallGuest` is one RPC for each call, and a client waits for each reply. That cost the host about 120 µs a
notification, or six cores at 50,000 a second. [An earlier entry](api-threading.md) left out a streaming method because a call
cost no more than an empty RPC. That compared it with the wrong floor: the RPC itself was the cost.

All figures are from a 32-core virtual machine with a load average of 80 to 135, so rates vary
severalfold between runs. CPU times vary less.

## The transport

| option | result |
| --- | --- |
| Many unary clients in parallel | Not built. It hides the latency and keeps the CPU cost |
| A unary call that carries a batch | Not built. Renewal and the certificate check would come free, but batches in flight can overtake each other, and a lone call still pays for an RPC |
| One bidirectional stream of batches (chosen) | Below. It needs its own checks of age and expiry, on each message |

`guest_stream_benchmark`, medians of three runs, with CPU time summed over both hosts:

| calls in flight | notifications a second | host CPU each |
| --- | --- | --- |
| 1 | 1,900 | 273 µs |
| 32 | 52,000 | 13 µs |
| 256 | 290,000 | 2.3 µs |
| 4,096 | 1,260,000 | 0.71 µs |
| bare stream, 1 | 9,800 | 47 µs |
| bare stream, 4,096 | 6,000,000 | 0.084 µs |

The gain is all from batching. A lone `get_port` took 138 to 180 µs on a stream and 162 to 330 µs as an RPC, and the host loop's
share of it fell from 52-108 µs to 10-20 µs, because the API thread now encrypts and sends the replies. Replies that queue behind a
write are concatenated, which protobuf reads as one message, so no timer is needed to batch them.

`cutover guest` then spent 3.4 µs of its own on each line, mostly in the JSON library. A direct parser for the plain `notify` line
brought that to 0.47 µs, and the rate from 280,000 to 720,000 a second, in one run each.

## What may overlap

A script that pipes `map` and then `write_grant` worked in 0.4.0, since each call ended before the next began.

| option | result |
| --- | --- |
| Start every call at once | Breaks that script, and lets a notification of one VM overtake a write to another |
| Overlap only `notify`, `write_grant` and `read_grant`, to one VM (the default) | The stream between two VMs already keeps their order. With 60 peers in random order it is no faster than one by one: 15,000 a second |
| The same across VMs (`allow_reordering`) | 1,120,000 a second with 60 peers. A caller must know that its peers do not depend on each other's order, so it is off by default |

## Exactly once

The VM keeps the result of each call until the client confirms it. An empty or unfinished result takes one byte of FINAL. Replies with data
go ahead in the rounds, and a session stores at most about 256 KiB of them before its reads wait. A `read_memory` reply can be 1 MiB and is
never stored; instead, later calls wait until it is confirmed, so a repeat reads the same bytes.

A 0.4.0 host keeps only a client's last reply. Refusing to migrate to one would block a rollback. So the source stops pipelining when
such a destination accepts, and the cut waits up to 1 s for the confirmations. Without that, the upgrade test fails.

Removing the export of earlier results, the wait after `read_memory` or the check for a repeat each fails at least 20 of the
29 simulator tests.

## A wrong guess

One call in flight first took 8 ms, and the new write path was suspected. `CallGuest` took the same 8 ms. The host loop was polling for the
acknowledgment with `sched_yield` on a core that it shared with a compiler, and lost the core for a scheduler tick each time. With
`sched_yield` replaced by a no-op, both took about 0.5 ms.
