# `vm channels` failed if the VM moved meanwhile

**Found by** an independent, model-run history check.

**Symptom.** During a plain migration, `vm channels` exited with 1 and "the VM is not on this host".

**Cause.** It found the owner once and did not repeat `ListChannels`.

**Fix.** `VmLocator::CallOwner` repeats a read on each owner in turn. `vm console` had its own copy of that loop, and now uses it too.

**Cost.** None.

**Test.** `test_vm_channels_follows_a_vm_that_moves_during_the_command` in `tests/e2e/test_client_retries.py`.
