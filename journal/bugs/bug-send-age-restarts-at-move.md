# Open: the age of an operation restarts when its sender moves

- **Found by** reading the reference of 0.5.0, which stated it as a condition. A later test showed it in the simulator.
- **Symptom.** `send_latency_seconds` and `oldest_unacknowledged_seconds` count from the sender's arrival, so they can hide a wait of over 200 ms.
- **Cause.** A stream's exported record has no times.
- **Not fixed.** A fix changes that record, which has a fixed size. None was attempted.
- **Test.** `AgeOfAnOperationRestartsWhenItsSenderMoves` is expected to fail.
