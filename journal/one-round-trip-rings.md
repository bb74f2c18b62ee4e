# A ring request in one round trip

A block write between hosts took three round trips: the notification and its response, the backend's fetch of the ring, and its fetch of the data.
SQLite kept 15% of its local rate across loopback.

The figures are from a shared VM with 32 Xeon cores, on 12 of them, with TLS. Each pair was run alternately. The machine's speed changed by a third between series, so compare only within a table.

## Where the request travels

| option | round trips | cost |
| --- | --- | --- |
| The backend fetches (shared ring) | 2 for a read, 3 for a write | |
| A notification carries bytes, which the receiving host queues. Not built | 1 | A new operation, a queue in the VM's state with its own bound and export, and a feature bit. A send log that holds such an operation could not be replayed to a peer that has moved to a host of 0.6.0 |
| **The receiver grants pages, and the sender writes to them (duplex ring)** | 1 | One page of the backend for each slot of depth, and one more local copy of a write. A backend cannot reuse a page while a frontend maps it |

The duplex ring is 60 lines of the SDK. Its queued bytes are guest memory, so they are bounded, accounted and migrated, and the existing checks of writes and notifications cover them.
A slot ends with its number, and an access of up to 512 bytes is copied in ascending order, so it needs no producer index and takes one write.

## Each hop

A trace of the system calls at a depth of 1 across loopback showed four packets a request. Each host sent a bare acknowledgment, for 4 to 5 µs, just as its guest answered, and then read the guest's doorbell, for 3 µs.

| depth 1, median in µs, three runs | loopback | 1.11 ms path |
| --- | --- | --- |
| Duplex ring alone | 32, 34, 30 | 1,171, 1,187, 1,199 |
| The loop holds its flush for up to 100 µs, for any guest that answered last time ([patch](one-round-trip-rings-held-flush.patch) for 63100ed7) | 27, 28, 31 | 1,246, 1,266, 1,286 |
| Duplex ring alone, in a second series | 37, 35, 35 | |
| **The slice reads the queue of a polling guest for up to 8 µs** | 28, 27, 27 | does not apply |

I expected the held flush to gain most on the long path, where it saves a wake-up of the loop. It lost 80 µs there, which I did not trace.
The wait in the slice needs no doorbell and no change to the loop. A guest that mostly does not answer in time is probed once in 256 notifications.

What remains of about 24 µs, for each direction: 4 in `sendmmsg`, 2.5 in `epoll` and `recvmmsg`, and 6 to 8 from there through the guest to the next send, with its copies between cores. The kernel's share alone is 13 µs a request.

## Batches

With the example backend for many guests, the local rate at a depth of 32 fell below that of 0.6.0. Both guests polled for 60% of the time, because they took turns.

| depth 32, thousands a second | one host | across loopback |
| --- | --- | --- |
| 0.6.0 | 551, 538, 561 | 128, 127, 128 |
| One notification a batch | 442, 419, 438 | 124, 138, 131 |
| Later local writes may overtake the ring's notification | 439, 436, 454 | 122, 137, 139 |
| A notification every 8 slots (another series) | 464, 440, 415 | |
| **Both** | 730, 776, 703 | 71, 151, 153 |
| Both, every 16 slots | 723, 785, 766 | 142, 142, 144 |

Neither gains alone: while any call to the peer is unfinished, a write goes through the daemon, and is then itself such a call. My first guess, the backend's limit on a batch, changed nothing.

## SQLite

The example's VFS read and wrote a whole block for each 4-byte field of the journal, and waited for each. It now keeps up to eight written blocks until a sync. That changes the workload, so both are listed. 32 blocks gained nothing.

| transactions a second, with 5,000 rows | one host | across loopback | ratio |
| --- | --- | --- | --- |
| 0.6.0 | 1,209, 1,338, 1,546 | 173, 214, 227 | 0.14, 0.16, 0.15 |
| Duplex ring, the same VFS | 1,587, 1,661, 1,673 | 451, 481, 492 | 0.28, 0.29, 0.29 |
| **And buffered writes** | 4,770, 4,652, 4,942 | 1,677, 1,925, 1,568 | 0.35, 0.41, 0.32 |

With the same VFS the target of a third is missed: a request takes 22 µs across loopback and 8.5 µs on one host, and the kernel's 13 µs are almost the whole difference.

## The run with 48,000 IOPS

[One run](line-rate.md#synchronous-calls-on-a-shared-core) of the block example had half the rate of 0.6.0. With compilers on the same cores, six alternating runs gave 27,000 to 104,000 for 0.6.0 itself, and 30,000 to 50,000 for 202f3edd.
The slow runs have a p99 of 4 to 9 ms, about one or two scheduler ticks, and undisturbed ones 0.4 ms: one of the four polling threads loses its core. Making the loop's `sched_yield` a no-op did not remove that tail.
With the cores idle, six more gave 128,000 to 152,000 for 0.6.0 and 131,000 to 156,000 for 202f3edd. So there is no regression, and a disturbed run is the likely cause.

## The round trips of a transaction

SQLite kept 0.26 to 0.30 of its rate across loopback on EPYC. A mock disk counted the requests of a transaction, with its hundredth of the writer's check: 18 writes and 12.6 reads, in 16.4 round trips.
Each read was a round trip of its own. Two read a block that the transaction or the one before had just written, and the others belonged to the check.

A trace showed almost no wake-up to remove: both loops and both guests poll, and the backend's guest slept about 50 times in 0.2 s, under tracing. Apart from that polling, the loops' profile is copies and encryption.
So the example's VFS got a cache, which a close empties, and reads 16 blocks at once. The check still reads every block from the disk. **That changes the workload, and not the path**: a lone request keeps 0.30 of its local rate, as before.

| four alternating runs, `dev` preset | reads; round trips | across loopback, a second | ratio |
| --- | --- | --- | --- |
| No cache (three runs of another series) | 12.6; 16.4 | 1,809, 1,485, 1,752 | 0.35, 0.32, 0.35 |
| 512 blocks | 9.5; 3.6 | 3,073, 2,769, 2,843, 3,066 | 0.37, 0.37, 0.37, 0.36 |
| **1,024 blocks** | 5.7; 3.4 | 3,380, 3,474, 3,119, 3,436 | 0.42, 0.48, 0.40, 0.40 |
| And a block is sent once it is complete ([patch](one-round-trip-rings-write-behind.patch) for 3d12ec9a) | the same | 3,392, 3,663, 3,965, 3,357 | 0.41, 0.42, 0.50, 0.41 |
| 1,024 blocks, and the slice waits 20 µs for an answer | the same | 3,197, 3,162, 3,679, 3,148 | 0.40, 0.38, 0.37, 0.37 |

The writer's database has 565 blocks, so it fits the chosen cache. A larger one would be nearer the second row.
With the release build's daemon, three alternating runs gave 0.38, 0.44 and 0.42 at 3,131 to 4,018 a second, against 0.37, 0.35 and 0.38 at 2,022 to 2,165. EPYC was not measured again.

I expected a ratio of 0.5, but the local rate rose by 60% too. With 512 blocks, a transaction across loopback spent 62 µs computing, 68 on the journal, 23 on its header, 60 on the database and 60 on reads; on one host the last four were 16, 7, 14 and 17.
A further block in a batch costs about 5 µs against 1.3, because the sender copies, encrypts and sends a batch before the receiver starts on it. That is what stands in the way.
