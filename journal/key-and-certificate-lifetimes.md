# Lifetimes of keys and certificates

## The problem

TLS checks a certificate once, in the full handshake. An expired operator kept its access on an open
connection, and on any new one that resumed the session, since gRPC issues session tickets. No
connection counted its records either. AES-GCM allows 2^24.5 (23.7 million) for each key, which is
362 GiB of pages, or 8 minutes of a channel session at 50,000 packets a second.

## Expiry

| option | result |
| --- | --- |
| Turn off tickets and shorten connections | gRPC 1.51 has no setting for tickets, and access would still outlast the certificate |
| Check the client's own certificate on each call | Misses an intermediate CA that expires first |
| Verify the chain at a certificate's first call, and compare its earliest expiry on each call (chosen) | One hash lookup for each call |

A ticket holds only the client's own certificate, so the server keeps the last 16 intermediate
certificates that it has verified.

A client sees a refused handshake as a host that is down, and `cutover guest` waited for that host
without limit. Clients therefore check their own files before each call, and report their own expiry.

## Keys

| connection | options | choice |
| --- | --- | --- |
| TLS 1.3 | A new connection, or KeyUpdate | KeyUpdate needs no round trip. It always requests the peer's update, which OpenSSL answers by itself, so it covers a 0.4.0 peer |
| DTLS 1.2 | Renegotiation; close and reopen; a second session | Peers refuse renegotiation, and closing stalls the link for a handshake. A host already accepted two sessions for each peer, so the old one carries traffic until the new one is ready |
| API | Count calls for each connection, or limit its age | gRPC lets a server neither count records nor end one connection. To reach the limit in 110 s, the API's one thread would need 215,000 writes or 3.5 GB a second. The earlier age of an hour needed 6,000 writes a second |
| etcd | An age, or an estimate from calls and bytes | An age of 100 s would cost etcd 20 handshakes a second from 2,000 idle hosts, so the client estimates |
