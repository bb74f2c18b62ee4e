# A restore returned a stopping host to service

Found by an independent, model-run test of restores. The host read `ready`, and admitted VMs.

The cause and the fix are in [bug-shutdown-undone.md](bug-shutdown-undone.md). Test: `StoppingHostEmptiesItselfAfterARestoreHasErasedItsDrain`.
