# A former peer vetoed a move

- **Found by** an independent, model-run test of the core.
- **Symptom.** A VM with no port, grant or mapping could not move to a host that the host of a former peer could not reach.
- **Cause.** PREPARE goes to every stream, a stream outlives its channels, and any veto ended the attempt.
- **Fix.** A veto counts only if it names a VM that a port, a grant, a mapping or an unacknowledged operation names.
- **Cost.** One scan of the VM's tables for each veto.
- **Test.** `FormerPeerTest.OnlyACurrentPeerVetoesTheDestination`.
