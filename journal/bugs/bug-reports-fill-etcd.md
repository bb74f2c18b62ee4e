# A drain that only waited filled etcd

Found by an independent, model-run test of the operator's tools.

**How it showed.** A drain of 30 hosts with 1,000 VMs each had no destination. With the deployment guide's compaction, etcd reached its quota of 2 GiB in 8 minutes, and then refused `drain cancel` too.

**Cause.** A draining host showed that it was alive by writing its usage, report and manifests every 2 s. etcd retains 10,000 revisions, and all those of the five minutes between two compactions.
So a mean write above 215 KB fills it, and so does a fleet that writes 7 MB a second. Reports that changed had the same effect, also outside a drain.

**Fix.** A host follows each write with one empty revision for each 32 KiB of it, so the 10,000 retained revisions take at most about 330 MB. A host of 40 VMs writes under 16 KiB, and adds none.

**Cost.** The key `padding`, and up to 30 more small writes for each large report.

**Not fixed.** The bytes of five minutes are not bounded, so a drain of over 10,000 VMs with long names can need a higher quota, as the deployment guide says.
A further test showed that hosts omit most of the padding if etcd takes 150 ms to answer. `WaitingDrainRewritesItsWholeReport` is expected to fail.
A first fix bounded them too, and was undone after an independent, model-run test. It moved most VMs out of the key that old hosts read, whose dry runs then said that a drain fits when it did not.
It also delayed large writes, and `migrate` was refused for memory that was free. Old readers need the whole list and a recent time in one key.

**Tests.** `WaitingDrainKeepsTheMeanRevisionSmallAndItsReportWhole` and `ChangingReportKeepsTheMeanRevisionSmallAndIsNotDelayed` in `src/core/drain/agent/large_host_test.cc`.
