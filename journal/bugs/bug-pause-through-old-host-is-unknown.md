# A pause through a 0.4.0 host is unknown while a drained host is off

**Found by** reading that release's source, and then reproduced.

**How it shows.** `drain pause` exits with 1 and an unknown result after 20 s, although the pause is recorded and every host with VMs enforces it. Starting or fencing the drained host, or a newer endpoint, confirms it.

**Cause.** A 0.4.0 host waits for every member of the drain, and its reply does not say which one is missing.

**Open.** No client can prove from that release's answers that the other hosts have paused:

| evidence | why it is no proof |
| --- | --- |
| The state `paused` | 0.4.0 derives it from the directive, before the host has read that |
| The host's own status | It has neither the pause nor the directive's number |
| A VM's wait reason "the drain is paused" | The report may be from an earlier pause, and the host may have resumed and then lost etcd |

Taking any of them would turn a true "unknown" into a false success.

**Test.** `test_pause_through_an_old_host_ignores_a_drained_host`, which is expected to fail.
