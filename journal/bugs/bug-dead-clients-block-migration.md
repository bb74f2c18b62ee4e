# A VM with many killed clients could never move

**Found by** an independent, model-run test of the core.

**Symptom.** After 1,000 killed pipelining clients, each attempt ended with "the destination did not answer FINAL in time".

**Cause.** The rounds carried each result as one byte, and the destination expanded all 4 million into reply objects when FINAL arrived.

**Fix.** The destination applies each round's sessions to its copy at once, and the [stored form](bug-killed-clients-exhaust-memory.md) is as small as
the exported one. A round carries about 512 KiB of sessions.

**Cost.** More rounds for a VM with many results.

**Test.** `test_vm_moves_with_the_results_of_many_dead_clients` in `tests/e2e/test_dead_clients.py`.
