# A fence succeeded for the backup's incarnation, and left the host unfenced

**Found by** an independent, model-run test of restores.

**How it showed.** A host restarted after the backup, and died with etcd. `host fence`, issued as the members started, exited with 0. The host was then `unreachable`, and the directory did not open.

**Cause.** The client names the incarnation that it has read, which was the backup's. Another host then restored the later record, and the fence took that for a successor which had just started.

**Fix.** While the directory recovers, a fence that finds a later, unfenced incarnation fails and says so. It does not move to that incarnation, since the request may be a late one.
It also probes for the full 8 s if the recorded process has exited on the same machine but its host has not reported, which gives the record time to return.

**Limit.** A record that returns after the fence has ended is unfenced, and `vm list` names it again. `test_fence_covers_an_incarnation_whose_record_returns_later` shows that, and is expected to fail.
No safe fix exists. The fence cannot tell that a silent host knows a later incarnation. Waiting for every other host's report would block the fences of two dead hosts on each other.
Extending the fence to a record that returns later would fence an incarnation whose addresses nobody has probed, and which may run.

**Cost.** One more read for each fence, and up to 8 s for a local host during a recovery.

**Test.** `test_fence_of_the_backups_incarnation_fails_once_a_later_one_is_known`.
