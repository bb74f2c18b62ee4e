# Resending only the blocks that changed

## Problem

A guest that dirtied twice its link's rate, 256 bytes in each page, took 4.5 times its memory on the wire and lost a fifth of its speed. Every later copy was a whole page.
QEMU's XBZRLE, with a cache as large as the guest, takes 2.06 times the link's limit for such a guest.

## Options

| option | memory for each hot page | on the wire for a store of 256 bytes | built |
| --- | --- | --- | --- |
| Whole pages | | 4,100 | before |
| **A hash of each 256 bytes** | 257 bytes | 518, since the store usually spans two blocks | yes |
| A hash of each 512 bytes | 129 | 774 | no |
| A delta against a cached copy | 4,096 | about 265 | no |

The sizes are arithmetic. A cache that holds less than the working set misses on most pages, and a host that is 86% full has no room for one that holds it all.

### On the pages that real programs change

`tools/make_memory_corpus.py --changes` takes a snapshot of each program after 64,000, 16,000, 4,000 and 1,000 updates, half of which go to an eighth of the records. `resend_benchmark` replays them through the daemon's `FrameBuilder`
and through `DeltaCache`, which only the benchmark links. Its deltas are runs of changed 8-byte words. It is told which pages will change, and caches only those, which favours it.
Each cell is wire bytes over page bytes, in all later rounds and in the last. A cache's size is a part of the process's memory.

| | PostgreSQL | Redis | SQLite | CPython |
| --- | --- | --- | --- | --- |
| The pages that change | 95% | 61% | 51% | 78% |
| **Hashes, which take 1/16** | 0.64, 0.38 | 0.39, 0.12 | 0.45, 0.20 | 0.20, 0.10 |
| A cache of 1/16 | 0.98, 0.90 | 0.91, 0.89 | 0.92, 0.87 | 0.92, 0.82 |
| 1/4 | 0.86, 0.62 | 0.62, 0.43 | 0.68, 0.52 | 0.69, 0.53 |
| 1/2 | 0.76, 0.46 | 0.37, 0.18 | 0.41, 0.24 | 0.41, 0.29 |
| All | 0.56, 0.27 | 0.13, 0.02 | 0.32, 0.11 | 0.07, 0.02 |

Both take 0.4 to 0.6 CPU s/GiB. Deltas need about half of the process's size to match the hashes, and with all of it they send 1.1 to 3 times fewer bytes. They would win where the working set is under a sixteenth of the guest, but such a guest's
later rounds are a small part of its move. They would also show an observer how many words changed, and not only how many blocks. So the hashes stay.

### The hash

The hash has to resist a peer that chooses the bytes. One core of a Xeon, in blocks of 256 bytes that are in the cache:

| hash of 128 bits | CPU s/GiB | |
| --- | --- | --- |
| XXH3 with a seed | 0.27 | Promises nothing against chosen input |
| **GHASH, through OpenSSL's `CRYPTO_gcm128`** | 0.28 | Universal: two blocks collide for at most 17 of the 2^128 keys |
| GMAC through `EVP` | 1.41 | The same function, and mostly the cost of the calls |
| SipHash through `EVP_MAC` | 1.15 | |

A universal hash is enough, because neither the key nor a hash leaves the source. I had expected to pay several times XXH3's cost for that.

## The rules

- The sender copies a page once, and hashes and sends that copy. A compressor hashes its own copy, and those hashes count only if that copy is the one sent.
- Each page of each batch either replaces its entry or erases it: a zero page, a page whose entry has no memory, and a frame that has to be sent again all erase.
- A page with bytes in a state loses its entry before its next batch. `Mutation::kKeepBlockHashes` omits that, and `changed_blocks_test.cc` then finds the peer's bytes where the guest had restored its own.
  The swarm runs with hashes in three seeds of five. It missed that mutation while its guests stored only rising stamps. They now also clear what peers have written, and it failed within 1,000 seeds.
- The receiver reads a partial page's blocks straight into guest memory, so it needs no buffer and no hashes.

## When to hash

Hashing every page would cost a cold guest 0.3 CPU s/GiB and a sixteenth of its memory, for nothing. Hashing only later copies, as XBZRLE does, sends a hot guest whole twice.
So batches record hashes while the guest has dirtied at least an eighth as many pages as have been sent.

My first version counted the dirty log's pages. A native guest's log has only the pages that have been sent, and was collected only between rounds, so its first round had no hashes.

| 256 MiB, twice a link of 500 Mbit/s, 256 bytes a page; one run each on a busy machine | seconds; the limit is 4.3 | wire over guest bytes | progress |
| --- | --- | --- | --- |
| native, the log collected between rounds | 9.3 | 2.07 | 1.00 |
| native, collected 16 times a round | 6.3 | 1.33 | 0.92 |
| native, collected for each batch, and the sent pages' rate scaled to the whole guest | 5.8 | 1.18 | 1.00 |

## Result

A guest of 2 GiB that dirties twice its limit of 2.5 Gbit/s, 256 bytes a page, in 90% of its memory. The limit is 6.9 s. Three runs on an idle machine, with the predictive throttle:

| | seconds | wire over guest bytes | progress | blackout, ms |
| --- | --- | --- | --- | --- |
| 0.6.0, on another machine | 30.7 | 4.45 | 0.79 | up to 2.7 |
| in-loop | 7.74, 7.74, 7.74 | 1.11 | 1.000 | 1.3 to 1.6 |
| native | 8.26, 8.16, 8.19 | 1.16 | 0.949 to 0.957 | 1.2 to 1.7 |

That is 1.13 and 1.19 times the limit, where the aim was 1.5. The hashes do this by themselves: with the old throttle the simulator took 7.89 s. The native guest missed the aim of 98% of its speed.

A later trace, on a busy machine, showed it taking all of its 152,000 faults a second, at about 6 µs each, and being throttled only in the last 80 ms, where a round's fixed time passes for a slow link. Three runs on an idle machine then had a progress of
0.989, 0.973 and 0.979. Which of the two costs the rest there is not traced.

A guest that rewrites whole pages was hashed for no gain. `BlockHashPolicy` now counts what each resent batch saved. After 64 pages that saved less than a block each, only one huge page in eight is hashed, and the first saving there restores the rest.
The throttle's probes supply those pages during the first round. Deciding for each page by itself would be safer, but could spare only a third copy, and a throttled guest has few.
For such a guest of 1 GiB, in two runs each on a busy machine, the source's overhead fell from 111 MiB to 80, and the CPU time from 5.7 and 5.3 s/GiB to 5.2 and 5.0.
