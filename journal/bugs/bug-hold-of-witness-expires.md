# A pause of the surviving side ended the hold of its witness

**Found by** an independent, model-run test of [the witnesses' holds](bug-reboot-of-witness-strands-vm.md).

**How it showed.** A destination died in a handoff, and etcd restarted with its data. The drain of a witness waited until the source was paused for 6 s, and then succeeded. After that witness's reboot and the destination's fence, the intact VM stayed `suspended` for good.

**Cause.** A hold was a lease of 5 s, and the witness took its expiry for a decision. Later holds did not take back a `safe_to_reboot` that it had reported. The drain's wait reason did not name the hold either.

**Fix.** A hold names its attempt and both sides, and has no timeout. The witness queries the sides and the directory until [one shows that no vote is needed](../../docs/protocol.md#witnesses).
A destination that has rejected the attempt speaks only for itself, since the source may not know of that and may yet need a takeover. The drain's status and the log of a stopping host name the VM and its hosts.

**Cost.** If both sides die, their witnesses' drains and [exits](bug-sigterm-of-witness-strands-vm.md) wait until they are fenced or restarted. A held witness makes up to three reads of etcd every 0.5 s for each hold.
A hold now ends about 0.5 s after the decision, where it took 5 s. A handoff that is decided within 0.5 s still sends none.

**Limit.** A witness that no hold reaches does not know its role. A hold at each cut would close most of that gap, but would make every drain wait for other hosts' ordinary handoffs. `test_source_resumes_although_no_hold_has_reached_its_witness` is expected to fail.

**Tests.** `test_witness_is_not_safe_to_reboot_while_the_survivor_is_paused` in `tests/e2e/test_takeover_holds.py`; `HoldOfSurvivorTest` and `WitnessHoldTest` in the simulator.
