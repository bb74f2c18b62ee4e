# A busy stream falls behind under heavy jitter

- **Found** in the simulator.
- **Symptom.** With jitter of 80 ms each way, a stream of 11 MB/s stays over 200 ms behind in each of 19 seeds.
- **Cause.** A send log holds 1 MiB, which is less than the stream issues in its longest round trip.
- **Fix.** The log now follows the path's bandwidth-delay product. A fixed log of 4 MiB [was rejected](../long-waits.md#a-streams-log): the log also bounds each stream's memory, and what a receiver holds behind a gap.
- **Test.** `BusyStreamKeepsItsRateUnderHeavyJitter`.
