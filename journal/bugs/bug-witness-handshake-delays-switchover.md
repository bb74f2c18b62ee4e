# The handshake with a witness held sends for over 200 ms

**Found by** an independent, model-run test of [witnesses](bug-vm-suspended-after-restart-of-etcd.md).

**How it showed.** With TLS and a round trip of 24 ms, the source died after READY, and a peer's send waited 240 to 341 ms. Without witnesses it had waited 126 ms.

**Cause.** The destination first connected to the witnesses when it timed out, and its gate waits for their votes.

**Fix.** The source introduces its candidates to the destination once that has accepted the VM. The send then waited 140 and 152 ms. If that packet is lost, the destination connects at its timeout.

**Test.** `TakeoverTest.DestinationConnectsToEachWitnessDuringThePrecopy`.
