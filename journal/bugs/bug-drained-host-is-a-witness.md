# A source named witnesses that were about to reboot, or in a side's rack

**Found by** a model's reading of the selection of [witnesses](bug-reboot-of-witness-strands-vm.md).

**How it showed.** A host was drained, and then became one of a handoff's two witnesses. The destination died, and etcd restarted with its data. The host still read `safe_to_reboot`, and after its reboot the intact VM stayed `suspended`.
A witness in the rack of a side would likewise fail with that side.

**Cause.** The source named every candidate that answered. It knew neither their cordons nor the racks.

**Fix.** The source asks each candidate and its destination for their status, and names [the subset whose quorums survive best](../../docs/protocol.md#witnesses). It does not simply omit such hosts:
two witnesses tolerate no loss in a takeover where three tolerate one, and a drained witness is better than none.

**Cost.** While it has attempts, a source exchanges up to four more small messages every 100 ms. A handoff can have fewer witnesses than candidates, [within a limit](bug-single-witness-fails-with-rack.md).

**Limit.** The candidates are still the source's three known hosts, and the cut waits for none, since that would let a silent third host delay each migration.
`test_source_resumes_although_each_candidate_was_drained` and `test_source_resumes_although_no_candidate_answered_before_the_cut` are expected to fail. In a fleet of two racks, no choice gives a takeover its votes after the failure of either rack.

**Tests.** `test_source_resumes_after_the_reboot_of_a_host_that_was_drained_before_the_handoff` in `tests/e2e/test_takeover_candidates.py`; `WitnessSelectionTest` and `WitnessRackTest` in the simulator.
