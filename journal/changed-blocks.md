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

The sizes are arithmetic. A cache that holds less than the working set misses on every page of a guest that sweeps it, and a host that is 86% full has no room for one that holds it all.
Deltas are therefore not built, and so not compared on pages that real programs dirty. That comparison is open.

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
  The swarm runs with hashes in three seeds of five, but does not catch that mutation: its guests store only rising stamps, and never restore a value.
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

That is 1.13 and 1.19 times the limit, where the aim was 1.5. The hashes do this by themselves: with the old throttle the simulator took 7.89 s. The native guest misses the aim of 98% of its speed, and I have not traced whether
its write faults or the throttle cost that.

A guest that rewrites whole pages is hashed for no gain. Stopping once nearly all compared blocks differ is not built.
