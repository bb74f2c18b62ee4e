# A FINAL within its budget never arrives over a slow link

- **Found by** an independent, model-run test of [the fix for lossy links](bug-timeouts-extend-lossy-handoff.md), which caused it.
- **Symptom.** A guest that rewrote 12 pages never moved over 3 Mbit/s. Its FINAL of 72 KB takes 190 ms, and each attempt was aborted after 100 ms.
- **Cause.** A timeout does not say whether the path is slow, lossy or frozen, so a FINAL within 128 KiB got no further time in any case.
- **Fix.** The source sends queue probes behind FINAL until one is answered, which may be after the abort. A probe's delay omits the base round trip and the time in either host, so neither a loss nor a frozen process adds to it.
  If it is at least 25 ms in two handoffs in a row, the VM's next handoff to that host waits at least 150 ms, which keeps the bound on sends. Each further such handoff doubles that, up to 1.2 s. Any other handoff resets it.
- **Cost.** A probe and its reply for each FINAL above one chunk, in messages that every release answers. Such a VM loses two to five attempts. After three handoffs in a row behind such a queue, sends can wait over 200 ms, also for a dead destination.
  A destination of 0.4.0 does not report its own delay, so its freeze counts as a queue.
- **Limit.** A stall of whatever forwards the packets looks like a queue. On heavily overloaded cores the lossy case missed the bound, also in attempts too early for an extension.
- **Not covered.** A FINAL that needs over 1.2 s, or a slow link whose queue holds under 25 ms. A full queue can drop every probe of a handoff, which costs further attempts.
- **Later** [a measurement in each attempt](../handoff-timeout.md#one-deadline-from-finals-size) replaced this fix, and covers both.
- **Test.** `SlowLinkTest` and `SlowLinkRetryTest`.
