# A guest was lost with its destination's idle runner

**Found by** an independent, model-run test of handoffs.

**How it showed.** SIGKILL to the destination's runner after READY left the guest `crashed`. The source freed its good copy, and `drain`
exited with 0.

**Cause.** The destination checked its runner only until FINAL, and treated a later death as the guest's.

**Fix.** Until the guest has executed on a host, its memory, registers and queues are all outside the runner, so the daemon starts another,
and retries for 5 s. If none starts before RELEASE, it rejects the attempt. That alone would not be enough: the source may be dead, or have freed its copy. The runner records that it
has resumed the guest, since a SIGKILL may be pending when the daemon lets it go. No runner is replaced during a pre-copy, because the write
protection dies with it.

**Cost.** The handoff takes about 10 ms longer after such a death.

**Test.** `NativeRaceTest.GuestSurvivesItsDestinationRunnerAfterReady` and `GuestSurvivesItsDestinationRunnerAtTheGate`, and
`test_guest_stays_on_its_source_if_no_runner_replaces_a_dead_one` in `tests/e2e/test_native_faults.py`.
