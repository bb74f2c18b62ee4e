# A peer on an old host never again reached a VM whose abort was undone

**Found by** an independent, model-run test of restores.

**How it showed.** A source's abort was recorded, and the reply was lost. A peer's host of version 0.5.0 read `aborted`, at epoch 3. All members restarted, the new generation undid the abort, and the destination committed at epoch 2.
The peer's write was never answered.

**Cause.** Hosts before 0.6.0 take the epoch of a route from the record, and ignore each lower one. [The earlier fix](bug-route-to-undone-abort.md) changed only the new router.

**Fix.** The write that decides an abort leaves the record `migrating`, at the source's epoch, and sets `is_abort_decided`. The source writes `aborted` once it has resumed, which nothing undoes. That costs one more write, after the guest has resumed.

**Test.** `RestoredHandoffTest.PeerThatHasReadAnAbortReachesTheDestinationOnceThatIsUndone` checks the epoch that an old host would read.
