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
Debian's libgcrypt 1.10 took 0.21 to 0.28 s/GiB there, against 0.26 to 0.35 in six alternating runs. That would save about a tenth of a
transfer, on some CPUs, for a second cipher library, and was not built.

## A wrong guess

The first measurement with the provider was 1.84 to 2.07 CPU s/GiB against 2.28 to 2.91 without, and I blamed memory bandwidth. The
profile showed a copy in our own BIO taking more than both cipher directions together: g++ 12 compiles `std::ranges::copy` of bytes to
a loop over single bytes. `std::copy_n` calls `memmove`, and gave 1.30 to 1.40.

## Guest stores during encryption

A guest may store to a page while it is sent. OpenSSL copies a record into its own buffer before it encrypts in place, so the ciphertext
and the tag always agree. That copy is also the read from DRAM, so removing it would gain little.
