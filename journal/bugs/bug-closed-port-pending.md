# A closed port stayed pending in a native guest

**Found by** an independent, model-run test of native guests.

**How it showed.** After a close and a new allocation of the same number, `cutover_take_pending` returned a port that had never been bound.

**Cause.** The SDK has its own copy of the pending bits, which no close cleared. A refused rebind left the bit too.

**Fix.** A close asks the daemon to report its start, and clears the bit at that event. The completion would be too late, because the number
may be in use again by then. An allocation clears the bit as well.

**Cost.** A close waits for the guest's own daemon. A program needs to be linked again.

**Test.** `test_freed_port_is_not_pending` in `tests/e2e/test_native_calls.py`.
