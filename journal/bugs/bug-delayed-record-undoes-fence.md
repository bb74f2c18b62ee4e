# A fence succeeded while the dead host's later record was delayed

**Found by** an independent, model-run test of the fixes to restores, before any release had them.

**How it showed.** In a fleet with a host of 0.5.0, a host restarted after the backup, and died. After the restore, `host fence` exited with 0, but the host became `unreachable` and the directory kept recovering.

**Cause.** The fence probed the backup's incarnation for 8 s, while other hosts withheld the later record for 15 s.

**Fix.** The fence is refused while the record has [the mark of a pending successor](bug-delayed-record-admits-duplicate.md).

**Cost.** Such a fence must be repeated once the later record has returned.

**Test.** `test_fence_fails_while_the_record_of_a_later_incarnation_is_delayed`.
