# A pause of the surviving side ends the hold of its witness

**Found by** an independent, model-run test of [the witnesses' holds](bug-reboot-of-witness-strands-vm.md). It is open.

**How it shows.** A destination dies in a handoff, and etcd restarts with its data. The drain of a witness waits until the source is paused for 6 s, and then succeeds. After that witness's reboot and the destination's fence, the intact VM stays `suspended` for good.

**Cause.** A hold is a lease of 5 s, and the witness takes its expiry for a decision. Later holds do not take back a `safe_to_reboot` that it has reported. The drain's wait reason does not name the hold either.

**Fix.** None yet. The witness could keep a hold until its sender answers that the handoff has ended, or is fenced or has restarted. A dead survivor would then delay drains and [exits](bug-sigterm-of-witness-strands-vm.md) until its fence.

**Test.** `test_witness_is_not_safe_to_reboot_while_the_survivor_is_paused` in `tests/e2e/test_takeover_holds.py` is expected to fail.
