# An attempt's blackout included a partition that the guest never noticed

- **Found by** an independent, model-run test of the core.
- **Symptom.** `blackout_ms` read 1,554 for a VM that answered within 68 ms throughout.
- **Cause.** The source learned the gate's time only from the destination. If that report was lost, it took the time at which the attempt finished.
- **Fix.** While the report is missing, the source reads the directory, and takes the time at which it first sees `settled`. That is late by at most
  its polling interval of 100 ms, and holds for a partition of any length, which a copy of the report in the destination's tombstone would not.
- **Cost.** A read of the directory when the report is more than 20 ms late.
- **Test.** `BlackoutTest` in `src/testbed/simulator/handoff_timeout_test.cc`.
