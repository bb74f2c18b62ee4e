# A report takes uncharged memory for every VM at once

- **Found by** a model-run [audit](../fatal-check-audit.md) of the directory's generations. No real host was seen to die of it.
- **Symptom.** In a unit test with 4,000 VMs on one host, a new generation raised the heap by 2.7 KB for each. At the limit of 16,382 VMs that is 43 MiB of a headroom of 64 MiB.
- **Cause.** The report started a claim for every copy at once, and the audit at the opening a read for every VM.
- **Fix.** Each has at most 256 in progress.
- **Cost.** A host with more VMs needs at least one round trip to etcd for each 256. Not benchmarked.
- **Test.** `HostReportTest.ReportAndAuditBoundTheirConcurrentRequests`.
