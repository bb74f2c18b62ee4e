# An arriving VM's send logs aborted its destination

**Found by** an independent, model-run stress test.

**Symptom.** Draining one 1 MiB VM with 40 full send logs aborted two full destinations in turn.

**Cause.** RESERVE carried only the VM's size, and state was imported without a check. The source put all logs into one message.

**Fix.** RESERVE carries the size of the VM's state. The destination charges [the account](../memory-account.md) for it, and again before it stores, parses or imports a large state, which also covers older sources. A source that is short of memory exports one log in each round.

**Cost.** One optional field in RESERVE. A destination needs up to five times the size of one round's state free.

**Test.** `AdmissionCountsTheSendLogs` and `DestinationRejectsStateThatGrewAfterAdmission` in `src/testbed/simulator/host_memory_test.cc`.
