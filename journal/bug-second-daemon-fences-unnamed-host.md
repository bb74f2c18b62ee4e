# Open: a second daemon fences a live host that nobody names

**Found by** the design of [the generations](directory-generations.md), and then shown on real processes.

**How it shows.** A host joined after the backup, is cut off from the restored etcd for 8 s, and no reporting host knows it. A second daemon of its name registers. The first exits when it reaches etcd, and its VMs are lost.

**Cause.** A registration fences every lower incarnation of its name. The second daemon sees exactly what a new host would see, so it could refuse only if no host ever joined after a recovery.

**Not fixed.** The returning host would have to outlive a higher incarnation of its name. Write guards and peers' links both rely on that fence being permanent, so this needs a new record format and protocol. It was not attempted.

**Test.** `test_duplicate_daemon_does_not_fence_a_host_that_nobody_names`, which is expected to fail.
