# `--memory 64` with a no-break space after it created a 4 KiB VM

**Found by** an independent, model-run test of the clients.

**Symptom.** A small number without a unit is refused, but with a no-break space after it it was taken as bytes.

**Cause.** The size parser skips no-break spaces, and the check for a missing unit used another parser, which does not.

**Fix.** A size has a unit if a letter follows its number.

**Cost.** None.

**Test.** `test_small_memory_size_needs_a_unit` in `tests/e2e/test_host_and_vm_commands.py`.
