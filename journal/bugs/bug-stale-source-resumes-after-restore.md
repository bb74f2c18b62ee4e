# A VM resumed without the writes that its dead destination had acknowledged

**Found by** an independent, model-run test of restores.

**How it showed.** A destination committed, acknowledged a peer's write, and died together with etcd. After the restore the sealed source resumed the VM without that write, and nothing flagged it.
If etcd started empty, the VM had no record and stayed sealed for good, and its destination had no record to fence.

**Cause.** The restored record allowed the source's abort. The repair wrote only the records of running VMs and the host's own.

**Fix.** The abort needs the destination's claim in the present generation, so the VM stays `suspended`. The source's report rewrites the attempt's record, and that of the destination's host. Once that is fenced,
the VM has `needs_decision`, and `vm destroy` ends it.

**Cost.** A handoff whose other side dies costs the VM also if all members only restarted with their data, and even if the dead side never ran the guest. The survivor cannot tell those cases apart.

**Test.** `tests/e2e/test_restore_dead_destinations.py`, `tests/e2e/test_restore_decisions.py` and `ErasedCommitTest`.
