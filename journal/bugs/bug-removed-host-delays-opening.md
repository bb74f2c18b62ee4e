# A fenced and removed host kept the directory from opening

**Found by** a model-run test of restores, once.

**How it showed.** etcd was restored within seconds of a host's fence. Other hosts wrote that host's record back, or a stub of it, without the fence. The directory waited for it until it was fenced again.

**Cause.** The hosts that precede it in the ring, which restore a fence, read its record only every 10 s.

**Fix.** The host that serves a fence signals them at once, as a starting host does. If all three restart before the restore, the fence must still be repeated.

**Cost.** One read and one write for each fence.

**Test.** `test_removed_host_does_not_delay_the_opening`.
