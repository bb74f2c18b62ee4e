# The queued calls of a slowed peer wait over 200 ms

- **Found by** an independent, model-run check of [the peers' throttle](bug-peer-writes-grow-final.md).
- **Symptom.** 16 peers each keep 64 writes of a page unfinished, toward a VM whose host can send 12 MiB/s. Their writes wait over 200 ms during the pre-copy.
- **Cause.** Pre-copy ends only if the peers dirty less than the link copies. With 4 MiB unfinished at under 12 MiB/s, Little's law gives a mean wait above 333 ms, whatever the schedule.
  To stay within 200 ms they would have to write 20 MiB/s, so the remainder would grow by 8 MiB/s until it is their whole working set. That holds for every protocol in which the source copies
  the pages before ownership passes. If the slow link is the destination's, it holds for any protocol, even after the move.
- **Fix.** None. The three ways out are to refuse calls sooner, to abort every attempt, or to let FINAL grow. `cutover.h` says that 512 KiB of calls to a VM are accepted, and
  programs such as the block backend rely on that, so a refusal would drop their writes. An API client's calls would only wait in another queue. Aborting keeps a host from
  being drained, and a large FINAL delays every peer. So only the peers that exceed the link wait, which P5's condition on links allows.
- **Test.** `PeerThrottleTest.SlowedPeersWaitLongerThanTheBound`, which is expected to fail.
