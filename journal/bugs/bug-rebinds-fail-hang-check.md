# Frequent rebinds made `simulate` and `bench` report a broken P1

- **Found by** an independent, model-run test of the clients.
- **Symptom.** With 2,000 rebinds a second and a round trip of 20 ms, a ring hung for up to 0.7 s with no fault. The counts of acknowledged and taken notifications agreed.
- **Cause.** The workload's guest, not the hypervisor. It relied on the interrupt of a bind to replace the kicks that its close had discarded, but closed the port again before the bind had completed.
  Such a bind sets nothing pending, so the ring was not served until the rebinds paused. P1 lets a guest's own close discard the bit.
- **Fix.** The guest serves the ring when a rebind completes that it has already superseded. Every other bind must still raise its interrupt, and the checker is unchanged.
- **Cost.** Up to one more read of a ring for each such rebind.
- **Test.** `OverlappingRebindsHangNoRing`.
- **Checked.** A mutant whose binds raise no interrupt fails in 16 of 16 seeds at 20, 200 and 2,000 rebinds a second, as it did before the fix.
