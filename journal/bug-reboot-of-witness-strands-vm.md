# The reboot of a drained witness strands a VM

**Found by** an independent, model-run test of [witnesses](bug-vm-suspended-after-restart-of-etcd.md). It is open.

**How it shows.** A destination dies in a handoff, and etcd restarts with its data. Before the destination is fenced, one of the two witnesses is drained and rebooted. The intact VM then stays `suspended`.

**Cause.** A witness does not know its role until it is asked, so `safe_to_reboot` ignores it. Its successor cannot vote, and the survivor asks only after the fence.

**Fix.** None yet. The survivor cannot ask sooner, since a vote for it would block the other side, which may be alive and have won. It could tell its witnesses to count as busy while it waits.

**Test.** `test_source_resumes_after_the_reboot_of_a_drained_witness` in `tests/e2e/test_takeover_limits.py` is expected to fail.
