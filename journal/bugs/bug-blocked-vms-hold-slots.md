# VMs that could not move kept a drain's slots

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With four frozen native guests, a healthy VM of the same host stayed `queued` for good. VMs that waited for a required peer delayed it by 5 s for every four.

**Cause.** Only a stalled handoff released its slot.

**Fix.** So does an attempt that has copied its memory, and has waited 2 s for a guest's process or for its peers.

**Cost.** Such attempts keep their reservations, beyond `--max-in-flight`.

**Test.** `test_frozen_guest_keeps_no_slot_of_a_drain` in `tests/e2e/test_native_faults.py`.
