# A source stayed sealed for a VM that was destroyed before a restore

**Found by** an independent, model-run test of the generations, before any release had them.

**How it showed.** A sealed source was cut off, and its destination committed. The VM moved on, returned to that destination, and was destroyed. After a restore it stayed `suspended` between two live hosts, and the source could not be drained.

**Cause.** A destination keeps only a VM's latest attempt, and left each earlier one to the directory. The restored directory waited for the destination's claim, which a host without a copy never writes.

**Fix.** A tombstone also keeps the highest epoch at which the VM has run on the host. For an attempt up to that epoch the host answers SETTLED, since a copy that is still sealed for it is older than one that has run.
A later attempt that has not run is not taken as proof, because one stray message leaves such a tombstone.

A destination that has [forgotten the attempt](bug-forgotten-attempt-after-restore.md) cannot tell a commit from a rejection, and still gives no answer. The VM then has `needs_decision`, and `vm destroy` ends it.

**Cost.** 8 bytes for each tombstone.

**Test.** `tests/e2e/test_restore_destroyed_vms.py`.
