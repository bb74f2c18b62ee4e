# A destination's bandwidth limit applied to a VM's last rounds

- **Found by** an independent, model-run test, as a suspicion.
- **Symptom.** The manual puts those rounds outside `migration.bandwidth`, but a destination held each until its limit had paid for the one before, even while the guest was paused.
- **Cause.** The receiver's limiter had a second bucket for urgent batches, with the same rate.
- **Fix.** An urgent batch never waits. Later ordinary batches still pay for it.
- **Cost.** Only the source now bounds the size and number of those rounds.
- **Test.** `BandwidthLimiterTest.UrgentBatchesNeverWaitAndOrdinaryOnesPayForThem` and `PageTransportTest.DestinationsLimitDoesNotApplyToConsecutiveUrgentRounds`.
