# A fence of a backup's 0.5.0 record did not probe

- **Found by** reading the code, and then shown on real processes.
- **Symptom.** A 0.5.0 host restarted after the backup, at another address of the machine that served the fence. Just after the restore, `host fence` of it exited with 0 at once, although it ran.
- **Cause.** A fence skips its probes if the recorded process has exited on the serving machine, unless the directory waits for that host's report. It waits for no old host's.
- **Fix.** While the directory recovers, a fence also probes a host before 0.6.0.
- **Cost.** Such a fence takes up to 20 s during a recovery.
- **Test.** `test_fence_probes_a_released_host_whose_recorded_process_has_exited`.
