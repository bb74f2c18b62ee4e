# A frozen destination counted as a slow link

- **Found by** an independent, model-run test of [the fix for slow links](bug-small-final-never-arrives.md), which caused it.
- **Symptom.** With the `tcp` or `udp-io-uring` transport, a destination that was paused at successive cuts held a healthy peer's sends for 0.3, 0.6
  and 1.2 s. So did losses under `tcp`, for up to 271 ms.
- **Cause.** Those transports have no receive timestamps, so the time that a probe waited in a socket, or for its retransmission, counted as a queue.
- **Fix.** A probe is a measurement only if both hosts have timestamps. A reply says so if its sender has none.
- **Cost.** One optional field. Those transports get no extension for a slow link. A destination before 0.6.0 does not set the field, so its freeze
  still counts if it is 0.4.0 or uses `udp-io-uring` while the source uses `udp`.
- **Test.** `SlowLinkTest.FreezesOfAHostWithoutReceiveTimestampsDoNotExtendTheDeadline`.
