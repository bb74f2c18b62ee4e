# One account of a host's memory

## The problem

Independent, model-run reviews and stress tests killed hosts in six ways with ordinary use. Admission counted only one kind of guest's pages, once, and left
64 MiB for everything else. Tables, send logs, requests and replies each had a bound for one VM or stream, and none for their sum.

## The account

| option | result |
| --- | --- |
| Reserve each VM's worst case | Over 60 MiB for a 1 MiB VM, and 1 MiB more for each peer. Not built |
| Charge and release every allocation | It misses what gRPC, OpenSSL and fragmentation take, and one forgotten release is a leak. Not built |
| Measure, and charge growth against the last measurement | Chosen. Nothing is released. A measurement lasts 100 ms, or until its credit is used up, and [is verified every 16 MiB](bugs/bug-stale-memory-measurement.md) |

Each `MemoryUse` must leave a different part of the headroom, so work that can wait stops before work that a resident VM needs.

Three things make a plain measurement wrong:

- **Stacks.** `/proc/self/statm` does not say which resident pages are guests'. The old bound took all mapped heap and stacks for resident, so pages that arrived
  counted twice, up to 200 MiB. Near a limit, the account now runs `mincore` over the heap and stacks, and never over a guest.
- **Freed heap.** It stays in `VmData`, so a host would refuse for good after one burst.
- **Another process** may take what guests have yet to write. That must abort arrivals, but not stop resident VMs.

For the last two, the account notes the allocated heap at which the headroom would be used up. The heap may grow to that while the kernel shows half of the margin as free.

## gRPC's buffers

gRPC 1.51 shows no request before it has all of it. The test was a host with 64 MiB left, and floods of 1 MiB and 4 MB requests on 1 to 100 connections, and of 900 connections.

| step | result |
| --- | --- |
| Charge parsed requests and unread replies, and set a `ResourceQuota` of at least 16 MiB | 100 `cutover guest` clients pass. The floods kill the host |
| Charge each connection, limit its socket's buffer, lower the quota to 6 MiB | 900 requests on 30 connections still kill it in every run |
| One malloc arena | The same, so the arenas were a wrong guess. The quota resets one random call at a time, probably too slowly |
| Charge what `recvmsg` returns, and `shutdown` a refused connection | Clients hung past their deadlines, apparently blocked in a write |
| Reset it with `connect(AF_UNSPEC)` | 4 of 4 runs pass, with 7 to 15 MiB left at the peak. Another VM's calls took at most 0.4 s |

Small calls take far more than their bytes, so [reads also wait for the server](bugs/bug-call-burst-aborts-host.md).

Limiting the reads in progress was rejected: each idle stream has one, so idle clients would starve the rest.

## Cost

- While memory grows, one thread reads `/proc` and the cgroups' files every 100 ms, and that may be the host loop. Each request above 256 bytes is scanned once before it is parsed.
  Neither was benchmarked.
- An API connection's receive buffer is at most 512 KiB, which bounds its upload in each round trip.
- Clients of 0.5.0 and earlier take a reset by the quota for a refusal. On a stream's first message, they may report a call as failed that has run.

## Not covered

- A FINAL within its budget of 128 KiB is not charged on the source. [A larger one is](bugs/bug-uncharged-final.md).
- With `overcommit_memory`, guests that write their pages can still get the host killed.
