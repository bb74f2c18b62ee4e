# The watchdog crashed a frozen guest

**Found by** an independent, model-run test of native guests.

**How it showed.** A runner that cgroup v2 froze for 2 s was crashed when it or its granter moved.

**Cause.** A frozen task shows state S, which the watchdog took for a sleep with the signal blocked. The signal mask cannot tell them apart,
since a runner may be frozen in a handler.

**Fix.** The watchdog sends a sleeping runner SIGSTOP, and counts the sample only if it then shows state T, which a frozen task does not. It
continues the runner 1 ms later. CPU time under 1 ms per sample is not counted, or those signals would add up during a long freeze.

**Cost.** None.

**Test.** `test_frozen_guest_survives_a_move` in `tests/e2e/test_native_faults.py`.
