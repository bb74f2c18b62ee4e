# `patch_fleet.py` uncordoned a host before its reboot

Found by an independent, model-run test of the clients. The reboot command returned early, as `shutdown -r +1` does, and the daemon restarted for
another reason. The script took the new incarnation for the reboot, uncordoned the host and filled it. The real reboot lost those VMs.

`GetHostStatus` now has the machine's uptime, and the script waits until that is shorter than the time since its order. A boot id was rejected, because
a host of an older version does not report the one from before the reboot. Hosts on loopback cannot reboot, so for them, and with `--restart-only`, the
command itself must have restarted the daemon when it returns.

Cost: a command that only restarts the daemon of a remote host needs `--restart-only`. A host that comes back with a version before 0.6.0 stops the script.

Since the script became a client of a [rollout](../rollouts.md), the proof is the boot id in the host's record. Tests: `tests/e2e/test_patch_fleet.py`.
