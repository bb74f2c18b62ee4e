# Two daemons with one name and incarnation both served

**Found by** the design of [the generations](directory-generations.md).

**How it showed.** Two daemons of one name started in the same second. One registered, and the other did so after a restore. If both held VMs when they met, they logged an error and went on, and no other host could tell them apart.

**Cause.** The incarnation was the second of the process's start, however much later it registered.

**Fix.** It is the second of the registration, and a restore and 8 s lie between the two. The daemons then [resolve the conflict](bug-second-daemon-fences-unnamed-host.md) without losing a VM.
Clocks that differ by exactly that time, to the second, still give one incarnation, and two such daemons that both hold VMs still only log.

**Test.** `test_one_of_two_daemons_that_start_in_one_second_exits`.
