# Two hosts ran one VM after an etcd member returned with an old disk

**Found by** an independent, model-run test of restores.

**How it showed.** Two members recorded a destination's commit while the third was down and the source was cut off. One of the two failed, and the other restarted from a snapshot of its disk together with the third. The source's abort then won.

**Cause and fix.** As in [bug-sealed-source-aborts-after-restore.md](bug-sealed-source-aborts-after-restore.md). No member has run throughout, so no host can vouch for the directory, and a new generation starts.
If a lagging member has kept running, the two copies can still run until one finds the other's claim; [directory-generations.md](../directory-generations.md#what-no-host-can-detect) shows why.

**Test.** `test_sealed_source_does_not_resume_after_a_member_returns_with_an_old_disk`, and `HostReportTest.TwoCopiesEndInOneWithoutANewGeneration`.
