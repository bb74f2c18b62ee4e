# Other commands could undo a SIGTERM

Found by independent, model-run tests of the operator's tools, of restores and under stress.

| how it showed | cause |
| --- | --- |
| After `drain cancel` or `host uncordon`, a stopping host read `ready` and was filled. Its forced reboot lost the VMs | SIGTERM only recorded an ordinary drain, once |
| A restore of etcd had the same effect | The same |
| A stopping host stayed paused, or stopped at an earlier drain's deadline | It inherited that drain's settings |
| One host in five exited before its last report, so its drain never ended | The loop stopped as soon as the host was empty |
| An empty host was not cordoned | It exited before it had recorded anything |
| A copy from another host's paused drain kept it from exiting | It waited for the reservation |
| A full pipe on standard error kept it from exiting | The exit joined the log and audit threads with no timeout |

Stopping is now a state of `DrainAgent`, which admission and the evacuator read before the directive. Pause, deadline, abort limit and `require_peers`
do not apply; `max_in_flight` does. The bandwidth cap is raised to what copies the VMs in 10 minutes, since a model-run test of this fix noted that a low one outlasts the forced reboot. The host rejects the copies that it is still receiving. `ShutdownDrain` records the cordon
and the drain again whenever they are missing. The usage record has `is_stopping`, so that an uncordon, and a pause or cancel that could do nothing, are
refused with the reason. An empty host exits once that record shows it safe, or after 15 s without etcd. `alarm` ends the process 10 s after the
loop, since a host may be unable to start a thread.

Refusing every cancel of a drain with a stopping host was rejected: one host would then block the operator's control of 39 others.

Cost: `systemctl restart` leaves an empty host cordoned, as the manual always said. Its stop takes a few writes, or 15 s while etcd is down. Log and
audit lines that are still queued after 10 s are lost.

Tests: `tests/e2e/test_shutdown.py`, and `StoppingHostEmptiesItselfAfterARestoreHasErasedItsDrain` in `drain_answer_test.cc`.
