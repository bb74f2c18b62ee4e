# Open: a completed drain reads `running` after a restart of etcd

- **Found by** an independent, model-run history check.
- **Symptom.** A drained host was off for its reboot, and all etcd members restarted with their data. The drain then read `running`. Version 0.5.0
  shows `completed`.
- **Cause.** Such a restart cannot be told from a restore, so a recorded result is hidden until its hosts have reported again.
- **Fix.** None was tried. Showing the stored result would bring back [a success for a full host](bug-drain-success-on-full-host.md).
- **Test.** `test_completed_drain_stays_completed_while_its_host_is_off` is expected to fail.
