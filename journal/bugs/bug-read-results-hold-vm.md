# A VM cannot leave a host that has no memory for a peer's read results

- **Found by** a model-run test of [refused exports](bug-refused-export-spins.md).
- **Symptom.** With under about 12 MiB left and over 128 KiB of one peer's read results unconfirmed, every attempt aborted after 5 s.
- **Cause.** A record replaced all of a stream's results, so they needed four times their size at once. A peer that kept reading also kept the cache full, and the attempt never reached the step that slows peers.
- **Fix.** After a refusal the results leave in parts of 128 KiB, which `StreamRecord::kContinuedResults` appends. Until the attempt ends, a peer's reads wait while 16 KiB of its results are unconfirmed.
- **Cost.** A new flag in the record, sent only to a destination that sets `accepts_unchanged_results`. Such a peer reads 16 KiB in each round trip during the attempt.
- **Not covered.** A destination before 0.6.0 needs all results in FINAL. If their peer does not answer, an attempt toward it still aborts with that cause.
- **Test.** `SourceWithoutMemoryExportsResultsInParts`, `SourceWithoutMemoryMovesAVmThatAPeerKeepsReading` and `PartsMakeUpTheResultsAndMayNotRepeat`.
