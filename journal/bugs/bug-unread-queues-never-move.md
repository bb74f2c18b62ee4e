# A sleeping native guest with unread completions never moved over a slow link

- **Found by** an independent, model-run test of the core.
- **Symptom.** A guest sent 5,000 notifications and slept. Over 12 Mbit/s every attempt timed out in its handoff, and stopped the guest for over 100 ms.
- **Cause.** Only FINAL carried the guest's event and call queues, of up to 512 KiB each. A FINAL below 256 KiB got at most 100 ms, however many attempts had timed out.
- **Fix.** Each round carries what was added to both queues since the last, so that guest's FINAL has 7 KB. For a FINAL that is still too slow, each timeout doubles the least time
  that the next handoff waits: 4 to 128 times what its size needs at 16 MiB/s.
- **Cost.** A new field in the state, which only hosts from 0.6.0 are sent. After several timeouts, a handoff with a large FINAL waits that long for a dead destination too: at most 1 s for 128 KiB.
- **Not fixed.** FINAL can still be too large for the bound: toward a host before 0.6.0, with thousands of busy API clients, for a guest that dirties pages in answer to its peers although it is fully throttled,
  or on a link below about 10 Mbit/s. Refusing to seal would make such a VM one that never moves, as above, and its host one that cannot be drained. So it moves, late.
- **Test.** `GuestQueuesTest.FinalOmitsWhatRoundsCopiedOfBothQueues` and `SlowFinalTest`. `FinalThatRoundsCannotShrinkHoldsTheGuestLongerThanTheBound` is expected to fail.
