# A VM that was created before the repair lost its name

Found by an independent, model-run test of restores. Its client then read another VM's memory.

The cause and the fix are in [bug-restored-directory-denies-live-vm.md](bug-restored-directory-denies-live-vm.md). Test: `test_vm_that_is_created_before_the_repair_keeps_its_name`.
