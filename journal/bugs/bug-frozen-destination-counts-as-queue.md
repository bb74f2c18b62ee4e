# A frozen destination counted as a slow link

- **Found by** two independent, model-run tests of [the fix for slow links](bug-small-final-never-arrives.md), which caused it.
- **Symptom.** With the `tcp` or `udp-io-uring` transport, or toward 0.4.0, a destination that was paused at successive cuts held a healthy peer's
  sends for 0.3, 0.6 and 1.2 s. So did losses under `tcp`, for up to 271 ms.
- **Cause.** Those hosts have no receive timestamps, so the time that a probe waited in a socket, or for its retransmission, counted as a queue.
- **Fix.** A probe is a measurement only if both hosts have timestamps. A reply says so if its sender has them.
- **Cost.** One optional field. Those transports, and destinations before 0.6.0, get no extension for a slow link.
- **Test.** `SlowLinkTest.FreezesOfAHostWithoutReceiveTimestampsDoNotExtendTheDeadline`.
