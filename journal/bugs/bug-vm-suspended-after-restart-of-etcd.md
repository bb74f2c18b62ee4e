# A VM never resumed if one side of its handoff died while all of etcd was down

**Found by** the design of [generations](../directory-generations.md), of which it was a cost, and by the swarm.

**How it showed.** The destination died at READY while every member was stopped. The members returned with their data, and the destination was fenced. Version 0.5.0 then resumed the VM on its source.
With generations it stayed `suspended` until `vm destroy`. The same followed the source's death, and a restart of one side while no other host reached etcd.
After a restore, a VM that had been `lost` read `suspended` for the same reason, as did one whose live destination had forgotten the attempt.

**Cause.** The survivor sees the same as after a restore, or after a member's return with an old disk, that has erased the dead side's decision. That side may then have acknowledged writes.

**Fix.** [Witnesses](../../docs/protocol.md#witnesses): a side that wins in the directory has other hosts remember that before it acts, and the survivor asks them.

| choice | reason |
| --- | --- |
| The winner asks after the directory has decided | Otherwise a side that times out while etcd is down would use up the votes, and then die without having run |
| It asks before the record says `settled` or `aborted` | Its death would otherwise show the VM as `lost`, and a takeover after a restore would then revive it. So an abort has two steps, as a commit has: `is_abort_decided`, then `aborted` |
| A side that has won writes its decision again in each generation | The other could otherwise win in the next one, while the votes are under way |
| Only hosts that answered during the attempt are witnesses | A host that is down for a reboot must not turn a later single fault into a stall |
| The survivor's claim has `awaits_witnesses` until its takeover has failed | `vm destroy` must not race a takeover |
| A survivor that is refused frees its copy | The VM then reads `lost`, as it would without the restore |

Raft's term and index were rejected as a proof that etcd lost no write. A member with an old disk, or a copy of a data directory, keeps both plausible, so the source would resume from stale state where it now waits.
[An operator's command](bug-resumed-vm-has-dead-streams.md) was built and removed earlier.

**Cost.** A handoff that is not interrupted has up to three pings in each 100 ms of its last phase, links to those hosts, and about 40 bytes for each in FINAL. An interrupted one takes one more round trip,
and one more write if the source wins or RELEASE had arrived. A winner that reaches neither its witnesses nor the other side now waits until it does, or until they or the other side are fenced.
A source needs neither once its destination has read the abort.

**What remains impossible.** Let the winner and the survivor have only etcd in common, as with two hosts or when the witnesses have died. The winner must be able to go on alone, or a source's death would stall its destination.
The survivor then cannot tell a restart of etcd from a restore that erased that decision, so it must not resume. `test_source_resumes_although_its_only_witness_has_died` is expected to fail.

**Tests.** `tests/e2e/test_takeovers.py`, `test_takeover_limits.py` and `test_source_resumes_after_a_restart_of_etcd_with_its_data`; `src/testbed/simulator/takeover_test.cc`. `tools/check_restore_model.py` checks the rules with a witness that may die,
and has a counterexample for each of five mutants. The swarm fails a seed in which a VM needs a decision although most witnesses live and neither side has won.
It found one bug in this fix: a gated destination did not claim a `settled` that its source had written, so its live VM read `lost` (`GatedDestinationClaimsASettlementThatItsSourceHasRecorded`).

An independent, model-run test of the fix found [a slow first vote](bug-witness-handshake-delays-switchover.md) and [that a drained witness could reboot](bug-reboot-of-witness-strands-vm.md).
