# `DestroyVm` said that an arriving VM did not exist

**Found by** an independent, model-run test of the clients.

**Symptom.** A delayed request reached a host to which the VM was being copied, and got `NOT_FOUND`. `vm destroy` exited with 2, and after an
unanswered copy Python's `destroy_vm` returned success for a VM that ran on.

**Cause.** The host found its incoming copy, and then reported that the VM was not resident with the code that means destroyed.

**Fix.** The host answers `UNAVAILABLE`. Both clients believe only the directory that a VM is gone, which also covers older hosts.

**Cost.** None.

**Test.** `test_destroy_believes_only_the_directory_that_a_vm_is_gone` and `test_destination_does_not_call_an_arriving_vm_destroyed`
in `tests/e2e/test_client_retries.py`.
