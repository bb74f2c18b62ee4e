# A second restore uncordoned a drained host

**Found by** an independent, model-run test of restores.

**How it showed.** etcd started empty while a host rebooted. The host was drained. The operator then restored the latest backup, in which the host was uncordoned. It dropped its cordon and admitted a VM.

**Cause.** Directives were ordered by a counter, which started again after the first restore. The backup's was higher.

**Fix.** A command raises the counter to at least its Unix time in milliseconds, as incarnations are raised. It does not while the directive's host has yet to report, since that directive may be a backup's.
That alone left the bug for a backup with a command from a clock that was ahead. So a command also records its generation of the directory, and a host ranks generations in the order in which its process read in them (`DirectiveOrder`).
A command needs its host's report, so a generation that the process has not seen predates it. A directive of a lower rank is older, whatever its counter, and the host writes its own back with a higher counter.

If both directives predate the process, nothing but clocks orders them: either history can precede the other and leave the same records. The counter then decides, but never lifts a cordon of another generation.
Accepting only directives of generations that the host has seen was rejected: it would drop the real cordon of a later backup.

**Cost.** `directive_generation` no longer rises by 1. `HostDirective.directory_generation` is new; the format version stays 1. A host that started cordoned from one backup can stay cordoned when a later one, with an uncordon, is restored.

**Tests.** `test_second_restore_does_not_undo_a_drain_that_followed_the_first`, `test_second_restore_does_not_undo_a_drain_after_a_clock_was_ahead` and `directive_order_test.cc`.
