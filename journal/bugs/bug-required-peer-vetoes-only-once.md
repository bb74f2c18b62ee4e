# A required peer could veto its destination only once

- **Found by** an independent, model-run test of the check of required peers in the first round, which had introduced it.
- **Symptom.** With `--require-peers`, a VM moved to a host from which its peer had been cut off for 6 s, and the peer's sends waited.
- **Cause.** A marker had replaced the repeats of PREPARE, and a peer's host answers a marker without probing the destination.
- **Fix.** The marker is repeated only until PREPARE, and PREPARE from then on.
- **Test.** `RequiredPeersTest.PeerVetoesADestinationThatItReachedAtFirst`.
