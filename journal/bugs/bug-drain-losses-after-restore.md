# After a restore, a drain omitted a loss, invented two, and blamed a healthy host

**Found by** an independent, model-run review, and the third by reading the code beside the second.

| how it showed | cause | fix |
| --- | --- | --- |
| `drain` exited with 0 although a VM had died on its host | The backup listed the VM as arriving. Such a VM counted only once it was `lost`, which none is while the directory recovers, and the result was recorded meanwhile | It keeps the drain running while it is `unknown`. That also holds if the backup predates the attempt's record |
| The drain of an empty host that was rebooting failed for a VM that had been destroyed before it | Without a manifest, each record that named the dead incarnation counted, also one that the restore had brought back | The drain records the generation in which the host had claimed its VMs. A record with neither that claim nor the present generation's does not count |
| A drain failed for a VM that was destroyed during it, after the backup | The restored record read `lost`, and overrode the host's manifest | The manifest counts, unless the record shows a handoff |
| The status told the operator to fence the destination, which held the VM's only copy | One text served each VM whose source was fenced | It names the witnesses, or `vm destroy` if they have died |

A host that was fenced before the drain still fails it with the VMs that it held, which is deliberate.

**Limit.** A VM is omitted if its host died without a manifest, no report had listed it, and its last claim is of a generation between the drain's and the present one. That takes two restarts of etcd within one drain.

**Tests.** The last four of `tests/e2e/test_drain_after_etcd_restart.py`.
