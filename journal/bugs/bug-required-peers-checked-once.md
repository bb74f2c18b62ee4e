# `--require-peers` checked the peers only once

- **Found by** an independent, model-run test of the core.
- **Symptom.** A peer's host was paused after the first round, and the VM moved although that peer had been unreachable for over 5 s.
- **Cause.** The replies to the one PREPARE settled the question for the whole attempt.
- **Fix.** An attempt that requires its peers [asks them again](bug-required-peers-unchecked-in-first-round.md) every 250 ms, and ends if one does not answer for 5 s.
- **Test.** `src/testbed/simulator/required_peers_test.cc`.
