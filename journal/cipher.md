# The cipher

## Problem

Debian 12's OpenSSL 3.0 has no VAES code, and runs AES-128-GCM at 2.1 GB/s on a CPU that can do seven times that. Encrypting and
decrypting a GiB then take 1.0 CPU s, and the goal for a whole transfer is 1.4.

## Options

| option | result |
| --- | --- |
| A newer OpenSSL | Not in Debian 12, and nothing is vendored |
| Kernel TLS | Not built. Debian 12's kernel has no VAES code either, and it does not cover DTLS |
| **A built-in OpenSSL provider on Debian's `libipsec-mb`** | Chosen. OpenSSL keeps the protocol; only the cipher's calls are ours |

`transport_benchmark`, alternating, on 8 cores of a machine that was shared with other work:

| | OpenSSL's cipher | provider |
| --- | --- | --- |
| `pages --prefault`, CPU s/GiB | 2.05, 2.07, 1.72 | 1.14, 0.97, 1.10 |
| `mesh`, µs per 200-byte packet | 16.4, 17.3 | 15.3, 15.0 |

The provider lives in a private library context, so gRPC never sees it. It handles a record in one call of the library, because each
call stores to a global error variable that all page threads would contend for. A test exchanges records of 1,604 lengths with a peer
that uses OpenSSL's own cipher, over TLS and DTLS, and another alters each byte of a DTLS record. On other architectures, and on a CPU
without AES-NI, OpenSSL's cipher is used.

## CPUs without AVX-512

The library's version 1.3 uses VAES only with AVX-512. On a Zen 3, which has VAES on 256 bits, it runs its AES-NI code at 2.6 to 3.7
GiB/s, against 10 to 11 on a Zen 5. The cipher is then 44% of a transfer's CPU time, and sets its [roofline](page-transfer.md#the-roofline-and-the-gap-to-it).
Debian's libgcrypt 1.10 took 0.21 to 0.28 s/GiB there, against 0.26 to 0.35 in six alternating runs.

It now takes records of 8 KiB or more on such CPUs. It cannot replace the IPsec library: its AES uses VAES but its hash does not, and
on a Zen 5 a transfer took 1.45 CPU s/GiB with it against 1.02. The threshold of 8 KiB was reasoned, not measured. In FIPS mode
libgcrypt refuses to encrypt with a caller's nonce, which aborted the first version under `LIBGCRYPT_FORCE_FIPS_MODE`, so it is then not used.

## The copies around the cipher

OpenSSL copies a record into its buffer and out of it at each end. The provider can skip a copy if it is told, through a thread-local
variable, where the bytes really are. CPU s/GiB of both ends, for 2 GiB through the page transport: medians of seven runs that
alternated in one process. A second figure is from a second series.

| variant | Zen 3 | Zen 5 | kept |
| --- | --- | --- | --- |
| The bare probe | 1.47 | 0.89 | |
| The transport, with the IPsec library | 1.85, 1.83 | 1.00 to 1.02 | |
| **libgcrypt** | 1.77 | 1.45 | on a Zen 3 |
| Encrypt into the BIO's output | 1.84 | 1.00 | no |
| Decrypt from the BIO's input | 1.80 | 1.00 | no |
| Both | 1.71, 1.74 | 1.00 against 1.03 | no |
| Both, with libgcrypt | 1.59, 1.56 | | no |
| Both, and straight from and into guest memory, while OpenSSL copies dummy bytes | 1.61 | 1.09 | no |
| The same with libgcrypt | 1.54 | | no |
| Both with libgcrypt, prefetching guest memory between 2 KiB steps of the cipher | 1.58 | | no |
| Both with libgcrypt, and `vmsplice` of the ciphertext from huge pages | 1.57 | 1.10 against 1.00, with the IPsec library | no |
| Writes and reads of 120 KiB; of 60 KiB | 1.89; 1.98 | 0.84; 0.88, against 0.81 | no |
| 10 connections; 8 | 1.76; 1.73, at 90% and 79% of the speed | 0.94 with 8, at 84% | no |

Skipping both BIO copies was built, with tests of split records and key updates, and then removed. With it `single-vm` took 1.72 to 1.82
on the Zen 3, which still misses the target of 1.6. It also depended on libssl's private use of its buffers: plaintext stayed in the
buffer that libssl meant to send, and only an abort of the host kept a different libssl from sending it. The target was reached only with
that, libgcrypt and 8 connections together (1.43 to 1.65), at 7.2 GiB/s, which misses the target for speed.

So what separates the transport from the bare probe on a Zen 3 is mostly OpenSSL's record layer:

| component, under `perf`, with the IPsec library | transport | bare probe |
| --- | --- | --- |
| AES-GCM | 0.89 | 0.87, which includes its reads and writes of guest memory |
| The kernel's two copies, and clearing the socket's pages | 0.36 | 0.39 |
| Four copies in and out of OpenSSL, which include guest memory | 0.32 | |
| libssl, libcrypto and their allocations | 0.14 | 0.01 |
| TCP, wake-ups and the rest | 0.47 | 0.34 |
| total | 2.18 | 1.61 |

## A wrong guess

The first measurement with the provider was 1.84 to 2.07 CPU s/GiB against 2.28 to 2.91 without, and I blamed memory bandwidth. The
profile showed a copy in our own BIO taking more than both cipher directions together: g++ 12 compiles `std::ranges::copy` of bytes to
a loop over single bytes. `std::copy_n` calls `memmove`, and gave 1.30 to 1.40.

## Guest stores during encryption

A guest may store to a page while it is sent. OpenSSL copies a record into its own buffer before it encrypts in place, so the ciphertext
and the tag always agree. That copy is also the read from DRAM, so removing it would gain little.
