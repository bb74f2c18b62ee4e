# After a restart of etcd, one host that was off blocked `drain pause`

**Found by** an independent, model-run review.

**Symptom.** A drained host was off for its reboot, and all etcd members restarted. `drain pause` then failed and changed nothing, even for another drain, which kept moving VMs.

**Cause.** A host that has not reported may later overwrite its directive with a newer one that a restore erased, and would then seem to have confirmed the pause. So a command was refused whole if any host of any drain that it selected
had not reported, and [a completed drain](bug-completed-drain-reads-running.md) counted as active.

**Fix.**

| the silent host | the command |
| --- | --- |
| Is in a completed drain | Does not select that drain |
| Was drained or fenced | Succeeds without it. A cancel records it as that |
| Had work left, at a cancel | Is recorded, and waits for it. The drain's record outlasts the host's own directive |
| Had work left, at any other command | Writes every directive, but no result. Each repeat writes those that have been overwritten, and the first one after the host's report records the result |

Recording the result at once and checking the directive's content was rejected: a later command of another operator would leave the first unconfirmed for good.

**Cost.** A write to a silent host's directive raises its counter by 1. That can outrank the directive that the host enforces only if a clock was ahead when the backup's was written, and the host then stays cordoned.

**Tests.** The first four of `tests/e2e/test_drain_after_etcd_restart.py`.
