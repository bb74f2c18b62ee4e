# An old host lists a stub as fenced

**Found by** an independent, model-run test of restores and migrations.

**How it showed.** In a mixed fleet whose etcd had started empty, with a host of 0.5.0 as the endpoint, `host fence` of a dead host succeeded without effect, and
`drain` reported a live host that was cut off from etcd as safe to reboot.

**Cause.** A stub was stored as its fenced predecessor, so that an old host can replace it. Every old reader listed that predecessor as fenced, and a fence of an earlier
incarnation succeeds at once.

**Fix.** A stub is stored as an *unfenced* predecessor: the record's incarnation is 1 lower, and the fence's prefix 2 lower. An old host replaces that too, and no old reader calls it dead.
New builds decode the record to find that the predecessor is fenced. They refuse a fence of the incarnation just before an unfenced stub's, with the remedy. Applying it to the stub would be unsafe, since the request
may be a late one for a real predecessor. Another key was no option, because one compare of the host's key guards each write.

**Cost.** An old host replaces its stub after 15 s instead of at once, which delays the opening. A fence that an old host serves for a stub counts only for old readers, so that fence needs an endpoint of 0.6.0.

**Tests.** `test_released_host_does_not_report_a_stub_as_drained` and `test_fence_of_a_stub_that_a_released_host_lists_is_refused` in `tests/e2e/test_upgrade_stubs.py`, and `ReleasedVersionsReadAStubAsAnUnfencedPredecessor`.
