# SIGTERM of a witness stranded a VM

**Found by** an independent, model-run test of [the witnesses' holds](bug-reboot-of-witness-strands-vm.md).

**How it showed.** A destination died in a handoff, and etcd restarted with its data. One of the two witnesses got SIGTERM, and exited with 0 after 15 s although it was not safe to reboot. After the fence, the intact VM stayed `suspended` for good.

**Cause.** Only `safe_to_reboot` obeyed a hold. The shutdown started its timeout for the last report as soon as the host was empty, and a host that was safe already exited at once.

**Fix.** Both exits wait until the [hold has ended](bug-hold-of-witness-expires.md), and the host logs why.

**Cost.** A suspended VM delays the exit of up to three other hosts, until its handoff is decided.

**Limit.** A witness still exits if no hold has reached it: in the first 0.5 s of a handoff, or if the sides have been paused or cut off from it since then. That counts as its death.

**Test.** `test_stopping_witness_exits_only_once_the_handoff_is_decided` and `test_drained_witness_stays_after_sigterm_until_both_sides_are_fenced` in `tests/e2e/test_takeover_shutdown.py`.
