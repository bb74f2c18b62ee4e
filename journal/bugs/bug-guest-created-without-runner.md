# `vm create --image` succeeded for a guest that never ran

**Found by** an independent, model-run stress test.

**How it showed.** Near its limit of open files, a host recorded guests as `running` that were `crashed` from the start, and kept their
names and memory.

**Cause.** A runner starts asynchronously, and only a migration's destination waited for it.

**Fix.** A creation waits for the runner before it records the VM, and fails with the cause.

**Cost.** About 1 ms for each creation.

**Test.** `test_guest_is_created_only_if_its_runner_starts` in `tests/e2e/test_native_faults.py`.
