# Fenced hosts could hide a new host from the ring

**Found by** reading the code of the generations, before any release had them. An independent, model-run test reported the same suspicion.

**How it showed.** In a unit test only. A host that joined after many had been fenced or removed was known to no live host, so a recovery would not have awaited it.

**Cause.** A host is known to the three that precede it in the ring's index, and fenced hosts kept their keys.

**Fix.** A host that reads a fenced successor deletes that host's keys and reads on. Only a fenced host can be removed, so this covers both.

**Cost.** One write for each fence. A host that joins within 10 s of its predecessors' fences may be unknown until the next read.

**Test.** `HostRingTest.RetiredHostsHideNoNewOne`. Its first version joined one host, and passed without the fix.
