# An old host lists a stub as fenced

**Found by** an independent, model-run test of restores and migrations.

**How it showed.** In a mixed fleet whose etcd had started empty, with a host of 0.5.0 as the endpoint, `host fence` of a dead host succeeded without effect, and
`drain` reported a live host that was cut off from etcd as safe to reboot.

**Cause.** A stub is stored as its fenced predecessor, so that an old host can replace it. Every old reader lists that predecessor, and a fence of an earlier
incarnation succeeds at once. The stub has no API address at which the client could check the drain.

**Fix.** A fence of the incarnation just before an unfenced stub's is refused, with the remedy. Applying it to the stub would be unsafe, since the request
may be a late one for a real predecessor. **The drain is not fixed:** the old host gives that answer, and the client cannot tell the record from a stub that was really fenced.

**Cost.** That fence needs an endpoint of 0.6.0.

**Test.** `test_fence_of_a_stub_that_a_released_host_lists_is_refused` in `tests/e2e/test_upgrade_stubs.py`, which also has the drain's expected failure.
