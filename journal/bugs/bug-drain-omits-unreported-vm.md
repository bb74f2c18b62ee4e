# A drain omitted a VM that no report of its host had listed

**Found by** reading the fix of [a related bug](bug-drain-omits-early-move.md).

**Symptom.** A VM that arrived after its host's last report, and that `migrate` moved before the host had read the drain, was in none of the drain's counts. Its loss would have gone unreported.

**Cause.** The drain's record lists the VMs of the last report, and the manifest those that the host has held since it read the drain.

**Fix.** A host remembers its last 256 moves outside any drain, with their times, and writes them into each manifest. One that ended after the drain's start counts.

**Cost.** Up to 5 KiB in each manifest. The format version is unchanged.

**Limits.** The comparison uses the wall clocks of two hosts. A move by an earlier drain of the host counts in that drain.

**Test.** `CountsAnUnreportedVmThatMovesBeforeItsHostHasReadTheDrain`.
