# A VM that had moved after the backup and died was never lost

Found by an independent, model-run test of restores. It stayed `running` on its old host, and its peers waited.

The cause and the fix are in [bug-live-vm-lost-after-restore.md](bug-live-vm-lost-after-restore.md). Test: `test_vm_that_moved_after_the_backup_ends_with_its_host`.
