# `--require-peers` checked nothing during the first round

- **Found by** an independent, model-run review of the code.
- **Symptom.** A peer was unreachable for over 5 s while the first round ran, and the VM moved. An outage that lasted was noticed only 5 s after that round.
- **Cause.** Only PREPARE asked the peers, and it follows the first round. Its repeats also backed off to 1 s, so a partition that healed after 4.3 s could end an attempt.
- **Fix.** From the destination's acceptance until the seal, the source repeats the marker of the VM's current route every 250 ms. It changes no route, and hosts of every version answer it.
  An unanswered one is repeated at least every 250 ms.
- **Cost.** One message to each peer's host four times a second, now also in the first round, only with `--require-peers`. A peer that is itself suspended for 5 s counts as unreachable.
- **Test.** `FirstRoundPeerTest` in `src/testbed/simulator/required_peers_test.cc`.
