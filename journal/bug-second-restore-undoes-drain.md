# A second restore uncordoned a drained host

**Found by** an independent, model-run test of restores.

**How it showed.** etcd started empty while a host rebooted. The host was drained. The operator then restored the latest backup, in which the host was uncordoned. It dropped its cordon and admitted a VM.

**Cause.** Directives were ordered by a counter, which started again after the first restore. The backup's was higher.

**Fix.** A command raises the counter to at least its Unix time in milliseconds, as incarnations are raised. It does not while the directive's host has yet to report, since that directive may be a backup's.
Accepting only directives of generations that the host has seen was rejected: it would drop the real cordon of a later backup.

**Limit.** The order is wrong if a clock was ahead by more than the time between the two commands, or if a host before 0.6.0 served the later one. `test_second_restore_does_not_undo_a_drain_after_a_clock_was_ahead` shows it.

**Cost.** `directive_generation` no longer rises by 1. No change of format.

**Test.** `test_second_restore_does_not_undo_a_drain_that_followed_the_first`.
