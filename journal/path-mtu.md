# Paths that drop large packets, and TCP after a partition

## Problem

Behind a route with an MTU of 1,400 and no ICMP, a write of 4,096 bytes was repeated forever, while pings were answered and nothing was logged. Page
connections have the same fault unless a router clamps their segments. With `channel.transport = "tcp"`, the kernel's backoff added seconds to each partition.

## Options

| option | result | kept |
| --- | --- | --- |
| Always send 1,200 bytes | Not built: 14 datagrams for a full packet on any path, and smaller MTUs still hang | no |
| A new datagram type for probes | Not built: 0.4.0 would not answer | no |
| **A padded packet for a session id that does not exist** | Every version answers with a reset that repeats the id, which encodes the size. A session follows an MTU that falls in steps to 576 | yes |
| **Handshake flights in fragments of 548 bytes** | They relied on IP fragmentation | yes |
| `tcp_mtu_probing` | It is system-wide, and needs privilege | no |
| A UDP probe before each TCP connection | Not built: blocked UDP is a reason to choose TCP | no |
| **9,500 bytes of padding each way in the TCP handshake**, and a smaller `TCP_MAXSEG` if it stalls | One more round trip. The first migration succeeds at MTUs of 1,400 and 1,000, and with a black hole in only the reverse direction | yes |
| **Replace a channel connection after two timeouts, with a new socket for each retry** | After a partition of 7 s, the reply had arrived when the command that healed it returned | yes |
