# An uncordon of a 0.4.0 source hid a later loss

Found by an independent, model-run test of the operator's tools. The drain did not report a VM that was lost after its move.

The cause and the fix are in [bug-drain-losses.md](bug-drain-losses.md). Test: `test_loss_of_a_vm_from_an_old_host_outlasts_its_uncordon`.
