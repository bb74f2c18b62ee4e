# Three tests had been loosened after they failed

- **Found by** an independent, model-run review of the history.
- **`GrowingQueueSetsALimit`** had been given bytes in flight that grow with the round trip, because [the detector](../backlog.md) no longer counted a rise that they did not explain. But streams with full
  windows keep them constant when the capacity falls, and such a queue was then noticed only after 1.5 s. A rise now also counts if at least 128 KiB have stayed in flight, within a factor of 1.6, while the
  round trip tripled. The test has its first workload again. The test that expected no limit for that same workload now uses a steady rate, which is the case that it was written for.
  The cost is that a link with full windows is also limited when its path's round trip triples.
- **`ThrottleTest`** had been allowed to wait for the throttle's onset, because stores to dirty pages were free until a round reached them. An API guest's store now counts its whole pages, dirty or not, and
  the test measures from the first step again. The cost is that a client that rewrites the same whole pages is slowed while its VM is throttled.
- **`OverloadTest`**'s client had been told which host owns its VM. It tours the hosts again. Its fault was to drop the reply to an earlier copy, which the real clients do not, so this needed no change to the product.
