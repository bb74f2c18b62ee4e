# Fixed: the status named the wrong end of a transfer

- **Found** [in the simulator](../send-latency.md#the-bottleneck), and in a run whose source got a tenth of a core.
- **Symptoms.** The status said `path` when the bottleneck was the source's link, and in about one loaded run of three `destination` when only the source lacked cores.
- **Causes.** One path's probes cannot show where its queue is. A full window with no queue counted as the destination's, even while the source's page threads still held the batches.
  And each attempt had its own record, so one that had waited for a millisecond, and then for its turn, could speak for its path.
- **Fix.** `QueueLocator` probes a second host for a quarter of the time, and compares the queues. The transport says whether its threads hold a batch. A thread also waits for a core
  to read the reply, which it cannot see, so the source's time counts twice against the destination's. The status takes the path's record, and names nothing before 200 ms.
- **Tests.** `LoneAttemptNamesItsSourcesLinkAsItsBottleneck`, `BatchesThatAPageThreadHoldsAreUnsent` and `BottleneckTrackerTest`.
