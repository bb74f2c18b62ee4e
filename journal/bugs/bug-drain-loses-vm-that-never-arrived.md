# A drain reported the loss of a VM that never ran on its host

Found by an independent, model-run test of the operator's tools. That VM was listed in place of one that had moved.

The cause and the fix are in [bug-drain-losses.md](bug-drain-losses.md). Test: `test_vm_that_never_arrived_is_not_in_the_drain`.
