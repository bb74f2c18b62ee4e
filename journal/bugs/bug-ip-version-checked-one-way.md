# A host that the fleet could not reach joined it

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A dual-stack host that advertised IPv6 became `ready` among IPv4 hosts. No VM could move to it, and the IPv4 hosts then refused to
  restart.
- **Cause.** A starting host checked only that it could reach the others.
- **Fix.** A host's record holds its `listen.peer`, and the check runs in both directions.
- **Cost.** One more field in the host record. Records of 0.5.0 lack it, so those hosts are checked in one direction.
- **Test.** `test_host_that_a_running_one_cannot_reach_is_refused` in `tests/e2e/test_host_addresses.py`.
