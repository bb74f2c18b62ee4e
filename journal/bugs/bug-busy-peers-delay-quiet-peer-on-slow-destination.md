# Busy peers delayed a quiet one when their VM moved to a slow link

- **Found by** an independent, model-run check of changed tests.
- **Symptom.** In the simulator, 4 to 32 peers wrote to a VM without pause while it moved to a host with a link of 1.5 MiB/s. A quiet peer waited 695 to 946 ms, even with a FINAL of 851 bytes.
- **Cause.** A link has no limit until it shows congestion. On the marker, the throttled peers sent their whole logs at once and filled the destination's queue of 1 MiB, which takes 667 ms to drain.
  The source also forwarded up to 256 KiB of late frames ahead of RELEASE, which takes 167 ms on that link.
- **Fix.** When a route changes for logs that hold 64 KiB and are over 200 ms old, the new link is first limited to the rate that it has sustained, plus 32 KiB for each round trip.
  A younger backlog cannot fill the queue for longer than its own age, since the old path carried it at no more than the copy's rate. Late frames are forwarded for at most 20 ms at the path's rate.
  The quiet peer now waits at most 138 ms in the switchover, and 175 ms while the others keep the link full afterwards.
- **Cost.** Such a backlog, which has missed the bound already, takes up to about ten more round trips on a fast link. On a path below 100 Mbit/s more late frames wait for the marker.
- **Limit.** Each peer's host may still send 32 KiB at once. Peers that were not slowed, because they rewrite the same few pages, meet the new link as any burst does. P5 excludes a link that does not keep up.
- **Test.** `SlowDestinationTest.BusyPeersDoNotDelayAQuietOne` in `src/testbed/simulator/peer_throttle_test.cc`.
