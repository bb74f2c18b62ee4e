# A second daemon registered while a live host delayed its record

**Found by** an independent, model-run test of the fixes to restores, before any release had them.

**How it showed.** In a fleet with a host of 0.5.0, a host restarted after the backup. After the restore, a second daemon of its name registered within 8 s, and the live host's VM read `lost`.

**Cause.** The live host [withholds its record for 15 s](bug-upgraded-host-fences-backup-early.md). Nothing in the directory showed that, and a starting daemon waits only 8 s.

**Fix.** Whoever withholds the record of a later, unfenced incarnation sets `is_name_requested` in the stored one, which fences nothing. A registration waits while an unreported record has that mark.
The mark counts for 23 s after the reader attached, since its writer may die. A longer wait for every daemon was rejected: it would slow each restart after an outage, and a starting daemon cannot know what the others delay.

**Cost.** One more write for each such host. Its restart waits up to 15 s, not 8 s. No change of format.

**Tests.** `test_second_daemon_waits_for_the_delayed_record_of_a_live_host` and `WaitsForAPendingSuccessorUntilItsMarkExpires`.
