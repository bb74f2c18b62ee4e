# Repeats of a round's state filled the queue of a slow destination

- **Found** in the fix for [unread queues](bug-unread-queues-never-move.md): a FINAL of 7 KB timed out over 12 Mbit/s.
- **Symptom.** In the simulator, one state of 256 KiB left 709 ms of queue ahead of the destination's channels, and its attempt aborted.
- **Cause.** The first acknowledgment needs 12 chunks, or 127 ms on that link. The sender knew only the idle round trip, and repeated its whole window every few milliseconds until then.
- **Fix.** While the guest runs, a timeout with more than one chunk outstanding sends a ping. The chunks are repeated only once a ping that followed them is answered.
- **Cost.** The repair of such a loss takes one more round trip and one more timeout. FINAL and paused rounds are repeated at once, as before.
- **Test.** `HandoffTimeoutTest.RepeatsOfALargeStateDoNotFillTheQueueOfASlowDestination`.
