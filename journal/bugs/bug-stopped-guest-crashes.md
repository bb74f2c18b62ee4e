# A stop of its runner crashed a sleeping guest

**Found by** an independent, model-run test of native guests.

**How it showed.** SIGSTOP and SIGCONT to a host's processes, or the cgroup freezer, crashed every guest that slept, with "forbidden system
call 219". The fault tests stopped only the daemon.

**Cause.** Linux continues a timed futex wait as `restart_syscall`, which the runner's filter trapped.

**Fix.** The filter allows it. The SDK also answers it with EINTR, for a guest that runs on a host of version 0.5.

**Cost.** None.

**Test.** `test_sleeping_guest_survives_a_stop_of_its_runner` in `tests/e2e/test_native_faults.py`.
