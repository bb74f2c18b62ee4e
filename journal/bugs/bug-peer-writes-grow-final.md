# A peer's writes grew FINAL, and every other peer waited for it

- **Found by** an independent, model-run test of the core.
- **Symptom.** With no fault, a peer wrote 14 MiB/s across 48 MiB of granted pages, and the source could send 100 Mbit/s. FINAL had 41 MB, and another
  peer's notification waited 3.9 s.
- **Cause.** Pre-copy could slow only the guest. While peers kept the remainder from shrinking, FINAL's allowance doubled, up to 256 MiB, whatever the
  time that it would take.
- **Fix.** FINAL carries only as much of the peers' writes and read results as the last state's transfer shows to fit half of the handoff's timeout,
  and at most twice that state's size, since a small state passes within a link's burst. Above that, `PeerConvergence` halves the fastest peer's rate
  after every two passes without progress. One rate holds for all peers, so a quiet one never waits. At 24 KiB/s each, the attempt ends with that
  cause. The source enforces the rate by leaving operations unacknowledged in their stream, which works for senders of every version. Refusing calls
  at the sender was rejected: a native guest has one call queue, so it would wait for its other peers too. Late frames queue ahead of RELEASE, so at
  most 256 KiB of them are forwarded.
- **Cost.** A peer above the limit waits for its own backlog, which is at most its send log of 1 MiB, at the limited rate. Late frames beyond 256 KiB
  wait for the marker, one round trip more.
- **Test.** `src/testbed/simulator/peer_throttle_test.cc`, with one writer, many writers and many readers.
