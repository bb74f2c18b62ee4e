# The reboot of a drained witness stranded a VM

**Found by** an independent, model-run test of [witnesses](bug-vm-suspended-after-restart-of-etcd.md).

**How it showed.** A destination died in a handoff, and etcd restarted with its data. Before the destination was fenced, one of the two witnesses was drained and rebooted. The intact VM then stayed `suspended`.

**Cause.** A witness did not know its role until it was asked, so `safe_to_reboot` ignored it. Its successor cannot vote, and the survivor asks only after the fence.

**Fix.** Each side of an undecided handoff sends its witnesses a hold every 0.5 s, and a witness does not become safe to reboot until [that has ended](bug-hold-of-witness-expires.md). The survivor cannot ask for votes sooner, since those would block the other side, which may be alive and have won.

**Cost.** A suspended VM delays the drains of up to three other hosts, until its handoff is decided.

**Limit.** A hold does not reach a witness that is cut off from the survivor, and does not take back a `safe_to_reboot` that the host has reported already. The reboot of such a witness counts as its death.

**Test.** `test_witness_is_safe_to_reboot_only_once_the_handoff_is_decided` in `tests/e2e/test_takeover_limits.py`.
