# A native guest could keep 100 MiB of results for each peer

**Found by** an independent, model-run review of the native guests' queues.

**Symptom.** It was found by reading, and not shown on real processes. A guest that queues 26,000 page reads and takes no events keeps every result.

**Cause.** A read took 40 bytes of the send log, whatever its length.

**Fix.** A stream has at most 1 MiB of reads in flight, and results that [the account](../memory-account.md) refuses are fetched again.

**Test.** `ReadsInFlightAreBoundedByTheirResults` and `ResultsThatTheHostCannotHoldAreFetchedAgain` in `src/testbed/simulator/host_memory_test.cc`.
