# A completed drain read `running` after a restart of etcd

- **Found by** an independent, model-run history check.
- **Symptom.** A drained host was off for its reboot, and all etcd members restarted with their data. The drain then read `running`.
- **Cause.** Such a restart cannot be told from a restore, so a recorded result was hidden until its hosts had reported again.
- **A wrong guess.** Showing the stored result was thought to bring back [a success for a full host](bug-drain-success-on-full-host.md). But "this drain emptied the host" is a fact of the past. A host gains VMs only after an
  uncordon, and without any restore the drain reads `completed` after that too. What a restore can falsify is "the host is empty now", which is `safe_to_reboot`.
- **Fix.** A result stands if each host had confirmed the last command that joined the drain, in whichever generation. `safe_to_reboot` still needs a report in the present one, and `drain` still exits with 0 only on that.
  A join still needs new reports, and a host that reports a VM still voids the result.
- **Test.** `test_completed_drain_stays_completed_while_its_host_is_off`.
