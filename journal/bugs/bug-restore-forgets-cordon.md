# A restore put a VM on a host that was safe to reboot

Found by an independent, model-run test of restores. The backup held an old drain of one host, and lacked the later cordon of another. With no command given, the old drain ran again and
moved a VM onto the host that had reported `safe_to_reboot`, whose reboot lost it.

A host applied any directive that it read. Now it never applies one with a lower number than the one that it enforces (`DirectiveTracker`). It writes its own back, and in the same transaction
leaves each drain that it had already left. This is rule 11 of [directory-generations.md](../directory-generations.md).

A drain that is newer than the backup has no record, and its hosts stay cordoned but stop evacuating. Rebuilding the record was rejected: it would hold only the hosts that had reported so far, and would
complete without the others. Its id can be used again, so a waiting `drain` or `watch_drain` fails if the id comes to name another drain.

Tests: `test_host_stays_safe_to_reboot_after_a_restore`; `HostsRestoreTheirDirectives`, `HostLeavesADrainThatARestoreHasErased` and `PauseSurvivesARestore` in `drain_answer_test.cc`.
