# Two daemons with one name and incarnation both served

**Found by** the design of [the generations](../directory-generations.md).

**How it showed.** Two daemons of one name started in the same second. One registered, and the other did so after a restore. If both held VMs when they met, they logged an error and went on, and no other host could tell them apart.

**Cause.** The incarnation was the second of the process's start, however much later it registered.

**Fix.** It is the second of the registration, and a restore and 8 s lie between the two. The daemons then [resolve the conflict](bug-second-daemon-fences-unnamed-host.md) without losing a VM.

**Still open.** Two daemons get one incarnation if their clocks differ by exactly that time, to the second, or if the backup's incarnation is ahead of both clocks. If both hold VMs, they only log, and an operator must stop one.
Stopping one automatically would lose its VMs, and neither can be drained, since records and links identify a host by name and incarnation. A random increment would order them by chance, and the earlier daemon would then replace the record of a lower, later one and lose its VMs.
`test_one_of_two_daemons_with_one_incarnation_exits_once_it_is_empty` shows it, and is expected to fail.

**Test.** `test_one_of_two_daemons_that_start_in_one_second_exits`.
