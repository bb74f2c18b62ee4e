# Busy peers delay a quiet one when their VM moves to a slow link

- **Found by** an independent, model-run check of changed tests. It is open.
- **Symptom.** In the simulator, 4 to 32 peers write to a VM without pause while it moves to a host with a link of 1.5 MiB/s. A quiet peer waits over
  200 ms: 835 ms with 32 peers, although FINAL has 851 bytes.
- **Cause.** Probably the move ends the peers' throttle, and they fill the link's queue of 1 MiB. That is inferred, not traced. An earlier test passed
  only because its attempt never converged.
- **Fix.** None tried. P5 excludes a link that does not keep up.
- **Test.** `BusyPeersDelayAQuietOneOnASlowDestination` in `src/testbed/simulator/peer_throttle_test.cc` expects the failure.
