# A backup's report passed for a host's word

Found by an independent, model-run test of restores. The backup showed a host as drained. It ran a VM again and could not reach the restored etcd, and `drain status` showed it as `safe_to_reboot`.

Nothing in a usage record said when it was written. It now carries the generation in which its host last checked its directive. Without the present one, the host is neither drained nor safe, and a command
for it is UNAVAILABLE: the host could later write its own, newer directive over that command. A backup's fence may be of an earlier incarnation, so it counts only once the directory is open. A backup
may lack a host of a rack, so `drain --rack` waits for that too.

The history check then found the same in `host list`, which showed a live host as `fenced`, and `host fence` confirmed that. A fence now notes its generation in the host's record, and while the
directory recovers, an earlier one is neither shown nor confirmed.

Cost: after all members of etcd have restarted, a drain with a host that is off cannot complete until that host starts or is fenced. It [can be paused and changed](bug-off-host-blocks-drain-commands.md).

Tests: `tests/e2e/test_restore_drained_hosts.py` and `test_restore_recovery.py`.
