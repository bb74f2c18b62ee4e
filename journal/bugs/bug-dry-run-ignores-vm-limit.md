# A dry run ignored a destination's limit of VMs

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** The dry run said that the drain fits. The only destination then reached [its limit of VMs](bug-vm-count-exhausts-memory-maps.md), and the drain never ended.
- **Cause.** Admission enforced that limit, but no host published it.
- **Fix.** A host's usage has `vm_slots`, and a plan counts them if fewer remain than VMs are to move.
- **Cost.** One optional field. A host reads its limits every 5 s: at first it did so only when it wrote its usage, and a second test showed that an idle host then kept an old limit for ever.
- **Test.** `CountsTheLimitOfVmsOfADestination` and `CountsALimitThatHasChangedOnAnIdleDestination`.
