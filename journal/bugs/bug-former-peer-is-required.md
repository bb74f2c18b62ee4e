# A former peer counted for `--require-peers`

- **Found by** an independent, model-run test, as a suspicion.
- **Symptom.** A VM could not move while the host of a VM with which it no longer shared anything was unreachable.
- **Cause.** PREPARE goes to the remote end of each stream, and a stream outlives its ports and grants.
- **Fix.** Before a silent peer ends an attempt, the source checks that a port, a grant, a mapping or an unacknowledged operation still names it.
- **Cost.** That check scans the VM's tables once. The move still waits 5 s for the former peer.
- **Test.** `FormerPeerTest` in `src/testbed/simulator/required_peers_test.cc`.
