# A drain of a rack succeeded with its VMs still in the rack

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A repaired host rejoined its rack during `drain --rack`, and took the rack's VMs. The command exited with 0, and the reboot of the rack lost them.

**Cause.** A rack is expanded to its hosts once, at the start, and the final checks covered only those.

**Fix.** Before they report success, `drain` and `watch_drain` list the racks again, and fail for an unfenced host that the drain lacks. A repeat drains that host too.
`patch_fleet.py` reboots only the hosts that it has drained, and now fails instead of calling such a rack patched.

**Limit.** The new host is still a destination, so VMs may move twice. `drain status` describes only the hosts that it lists.

**Cost.** One more listing of the hosts for each rack. Like every command with `--rack`, it needs an open directory, so the result is unknown if a recovery outlasts it by 20 s.

**Test.** `test_drain_fails_if_a_host_has_joined_its_rack`.
