# Open: a repeated `drain` waits for a drained host that is off

- **Found by** an independent, model-run test of the fixes to the operator's tools.
- **Symptom.** Two hosts were drained, and one of version 0.5.0 was stopped for its upgrade. The repeated `drain` hung, and the drain read `running` again. Through a 0.5.0 endpoint it exited with 0.
  A 0.6.0 host that is powered off has the same effect.
- **Cause.** Each start or join asks every host for a new report, since [a stored one may be a backup's](bug-drain-success-on-full-host.md). Only a 0.6.0 host that exited on SIGTERM is exempt.
- **Not fixed.** The wait is the cost of that fix. The status names the host, and the command ends once it starts or is fenced.
- **Test.** `RepeatedDrainNamesADrainedHostThatIsOffUntilItReturns` asserts the wait, and `test_repeated_drain_ignores_a_drained_host_that_is_off` is expected to fail.
