# Arriving grant tables aborted their destination

**Found by** an independent, model-run review of the code.

**Symptom.** Six VMs with a million grants each aborted a destination that had 144 MiB of room.

**Cause.** A table grew without a check, on import and on a guest's own call.

**Fix.** Both charge [the account](../memory-account.md) first. An attempt is rejected, and a call gets `table_full`. Admission also counts the state that other arriving VMs have yet to send.

**Test.** `test_full_host_keeps_its_vms_at_every_limit_and_recovers` in `tests/e2e/test_host_memory.py`, and `TablesGrowOnlyWithinTheAccount` in `src/testbed/simulator/host_memory_test.cc`.
