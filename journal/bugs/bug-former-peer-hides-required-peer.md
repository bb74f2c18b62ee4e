# A silent former peer hid the outage of a required one

**Found by** an independent, model-run test of restores and migrations.

**How it showed.** `migrate --require-peers` moved a VM whose peer had been unreachable for over 5 s, if the VM also had a former peer on a dead host.

**Cause.** Each PREPARE waited 5 s for the former peer. A current peer that had answered was not asked again meanwhile, so its outage took up to 10 s to count.

**Fix.** A PREPARE stops waiting for former peers after 250 ms, when the next one is due.

**Cost.** One scan of the VM's tables for each PREPARE that is unanswered after 250 ms, only with `--require-peers`.

**Test.** `SilentFormerPeerDoesNotHideTheOutageOfACurrentOne` in `src/testbed/simulator/required_peers_test.cc`.
