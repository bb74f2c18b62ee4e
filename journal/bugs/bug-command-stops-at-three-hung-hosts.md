# A command never got past three hung hosts

**Found by** an independent, model-run test of the clients' latest changes. No release had it.

**Symptom.** When a rack was paused or lost etcd during a command, the command failed at its timeout, and a healthy endpoint never received it.

**Cause.** To ease [parallel drains](bug-parallel-drains-end-unknown.md), both clients sent a command to no further endpoint while three connected hosts had not answered. A hung host stays connected.

**Fix.** The limit is undone. A client cannot tell a hung host from a slow one, and a pace that passes a rack within the timeout is no lower than the CLI's four endpoints a second.

**Cost.** Parallel drains end unknown as often as before the limit.

**Open.** A fence still goes to at most three hosts at once, because more copies [starve etcd](bug-fence-of-a-rack-floods-the-fleet.md). If all three hang, its result is unknown, and it must be repeated.
The first is the host that has just answered the client. A fix would replace a copy only once its host fails a probe.
At its pace, the CLI also reaches only about 40 endpoints within its timeout. A faster one would multiply the load of commands that are merely slow.

**Tests.** `test_command_passes_a_rack_that_hangs_on_it`, and for what is open `test_fence_passes_three_hosts_that_hang_on_it` and `test_cli_passes_sixty_hosts_that_hang_on_a_command`.
