# A drain of a rack succeeded with its VMs still in the rack

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A repaired host rejoined its rack during `drain --rack`, and took the rack's VMs. The command exited with 0, and the reboot of the rack lost them.

**Cause.** A rack is expanded to its hosts once, at the start, and the final checks covered only those.

**Fix.** Before they report success, `drain` and `watch_drain` list the racks again, and fail for an unfenced host that the drain lacks. A repeat drains that host too.
They also fail for a member that is not cordoned: a third test showed that `watch_drain` missed one that was removed and had joined again.
`patch_fleet.py` reboots only the hosts that it has drained, and now fails instead of calling such a rack patched.

**Limit.** The new host is still a destination, so VMs may move twice. `drain status` describes only the hosts that it lists.

**Cost.** One more listing of the hosts. At first that required an open directory, and a second test showed that a dead host of another rack then failed a completed drain.
A partial list is enough for the drain's VMs: it does not end until a host, which then has a record, has claimed each. A new host that a restore has erased, and that is silent, is missed.

**Tests.** `tests/e2e/test_drain_racks.py`.
