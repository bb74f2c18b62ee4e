# Peers could not reach a VM whose abort a recovery had undone

Found by the swarm, in 1 of 54,000 seeds with a restore. A source's abort was recorded, and the source never read the reply. A peer looked the VM up, and took the abort's epoch for its route. A new generation
undid the abort, as it must, and the destination ran the VM at the epoch below. The peer refused its frames as stale for good.

A lookup that finds `aborted` now gives the route the epoch before the attempt, and asks the owner, which answers with the abort's epoch only once it runs the VM. A peer that has missed the
owner's marker waits one more round trip.

Test: `PeerThatHasReadAnAbortReachesTheDestinationOnceThatIsUndone` in `restored_handoff_test.cc`.
