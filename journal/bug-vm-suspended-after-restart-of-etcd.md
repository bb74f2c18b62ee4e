# A VM never resumes if one side of its handoff dies while all of etcd is down

- **Found by** the design of [generations](directory-generations.md), of which it is a cost. It is open.
- **Symptom.** The destination dies at READY while every member is stopped. The members return with their data, and the destination is fenced. Version
  0.5.0 then resumes the VM on its source. Now it stays `suspended` until `vm destroy`.
  The swarm reaches the same state when the destination restarts while every other host is cut off from etcd.
- **Cause.** The source sees the same as after a restore, or after a member's return with an old disk, that has erased the destination's commit. The
  destination may then have acknowledged writes. The model's mutant `abort_with_one_claim` resumes, and runs without them.
- **Fix.** None. Raft's term and index would show most restores, but not a member with an old disk. [An operator's
  command](bug-resumed-vm-has-dead-streams.md) was built and removed. A third host as the witness of each commit is left to try.
- **Test.** `test_source_resumes_after_a_restart_of_etcd_with_its_data` in `tests/e2e/test_restore_dead_destinations.py` is expected to fail.
