# An imported sequence near 2^64 looped until memory ran out

**Found by** an independent, model-run review of the code.

**Symptom.** A mock source sent such a stream in FINAL. At its first retransmission, the destination wrote empty frames without end.

**Cause.** Frames were limited to counters of 2^62, but imported state was not.

**Fix.** `Stream::Import` applies the same limit to both sequences and the route's epoch, and bounds the log's size.

**Test.** `StateWithACounterThatWouldOverflowIsRejected` in `src/testbed/simulator/malformed_peer_test.cc`.
