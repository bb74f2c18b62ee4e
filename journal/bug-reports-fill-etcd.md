# A drain that only waited filled etcd

Found by an independent, model-run test of the operator's tools.

**How it showed.** A drain of 30 hosts with 1,000 VMs each had no destination. With the deployment guide's compaction, etcd reached its quota of 2 GiB in 8 minutes, and then refused `drain cancel` too.

**Cause.** A draining host showed that it was alive by writing its usage, report and manifests every 2 s. etcd retains 10,000 revisions, and all those of the five minutes between two compactions.
So a mean write above 215 KB fills it, and so does a fleet that writes 7 MB a second. Reports that changed had the same effect, also outside a drain.

**Fix.** Old readers take liveness from the report's time, so that key must still be rewritten. A draining host keeps 16 KiB of VMs in it, and the rest in `report-overflows/HOST`.
While nothing changes, it rewrites only the small key. `WriteBudget` limits a host's background writes to a mean of 64 KiB and to 32 KiB a second, after a burst of 2 MiB.
A host that is over it makes only small writes, whose revisions bring the compaction of the large ones closer. Answers to commands, `safe_to_reboot` and a drain's first manifest do not wait.

**Cost.** A new key. The records of a host with thousands of VMs that keep changing can be 45 s old, for a status and a dry run too. Hosts before 0.6.0 list and plan for only the first 16 KiB of a draining host's VMs,
which are 60 to 600; their counts are whole. A host of 40 VMs writes under 16 KiB, as before, and is not delayed.

**Tests.** `WaitingDrainWritesOnlyASmallReport`, `ChangingReportOfADrainKeepsToTheBudgetAndStaysRecent` and `ChangingReportOutsideADrainKeepsToTheBudget` in `src/core/drain/large_host_test.cc`.
