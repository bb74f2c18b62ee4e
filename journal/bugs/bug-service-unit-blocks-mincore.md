# Under the packaged unit, a host admits more memory than it has

- **Found by** an independent, model-run test of the operator's tools. No release has it.
- **Symptom.** With the unit's `SystemCallFilter`, two VMs that exceeded their host's cgroup by 1.5 GiB were both admitted.
- **Cause.** The filter lacked `mincore`, and [the account](../memory-account.md) took its failure for a heap with no resident page. The heap and the reserve then counted as pages that guests had already written.
- **Fix.** The unit allows `mincore`. Where it still fails, a range counts as resident, so the host admits less.
- **Test.** `HeapCountsAsResidentIfMincoreIsRefused`, and `test_service_unit.py`, which compares the filter with the daemon's imports and with a traced run.
