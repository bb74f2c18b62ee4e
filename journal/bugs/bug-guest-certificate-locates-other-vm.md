# A guest certificate learned where another VM had moved

**Found by** an independent, model-run test of the guards.

**Symptom.** `FindLocalVm` with the certificate's own name and another VM's id returned the address of that VM's owner.

**Cause.** Without a local copy, access was checked against the name in the request, and the reply was computed from the id.

**Fix.** A host remembers the names of up to 4,096 VMs that began to leave it, and checks against those. For any other id that is not here, a guest gets no hint.

**Cost.** A guest's client without a hint asks the directory.

**Test.** `test_guest_certificate_learns_only_where_its_own_vm_went` in `tests/e2e/test_api_roles.py`.
