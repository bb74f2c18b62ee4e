# A peer that notified many ports grew FINAL

- **Found by** an independent, model-run test of the core.
- **Symptom.** With no fault, a peer notified 131,000 ports in turn while their VM moved over 50 Mbit/s. FINAL had megabytes, and every other peer waited for it.
- **Cause.** Each notification changes its port's entry, and [the peers' throttle](bug-peer-writes-grow-final.md) saw only reads and writes. So FINAL's allowance doubled until the table fitted.
- **Fix.** Every operation of a peer counts by the entries that it newly changes, so binds, closes and mappings do too. A peer's first 32 in a round are free, because no rate would reduce
  those of a backend's many peers.
- **Cost.** Such a peer is slowed until the VM has moved.
- **Test.** `src/testbed/simulator/table_throttle_test.cc`.
