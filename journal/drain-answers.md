# What a cordon or a drain may report

## The problem

Three answers of 0.4.0 could be contradicted by what happened next.

- `host cordon` waited a second for the host and then succeeded anyway. With the host's etcd member paused, the host went on admitting VMs.
- A host computed `safe_to_reboot` from the last directive that it had read. If it lagged behind an uncordon and a new drain, it said "safe", then
  applied the uncordon and admitted a VM.
- Only the CLI looked for lost VMs, and only on the drain's own hosts. A loss on a destination went unseen, as did any loss in `patch_fleet.py`. The totals
  came from each host's report, which its next incarnation overwrites, so they shrank by exactly the VMs that were lost.

## Commands

A command now succeeds only when each host concerned has published a directive generation at least as high as the command's, or is fenced.
Otherwise it fails with `UNAVAILABLE` after a second, and the client repeats the same request, which the command log makes safe. A repeated command that
changes nothing waits too, since it is what an operator sends after an unknown result.

| option | why not |
| --- | --- |
| Succeed, and list the unconfirmed hosts in the reply | Every existing client would ignore the list |
| Make each migration's intent conditional on the destination's cordon | It would hold even for a dead host, but sources of 0.4.0 would not check it, and it does nothing for pause and cancel |
| Take a refused connection as proof that the host is down | It proves nothing about a host behind a firewall or with a stopped API |

The cost is that a cordon of a dead host has an unknown result until the host is fenced or restarted. A host whose etcd replies were delayed by 5 s
failed to confirm an uncordon, or the drain after it, within 20 s in 10 runs of 10. With one of three members paused, all 60 cordons were confirmed.

`StartDrain` does not wait, because a drain of a rack must start although one host is dead. Its hosts are `pending`, and `drain --detach` waits for them.

A host that believes itself safe reads its directive again before it says so. That costs one read for each `host list` of a drained host, and makes
`safe_to_reboot` false while etcd is down, when a rebooted host could not register anyway.

## Losses

A drain needs a durable list of its VMs.

| option | why not |
| --- | --- |
| Scan every VM's record whenever a host has restarted | Hosts restart all through a patch night, a fleet has 80,000 records, and a record does not say that a drain moved it |
| List the VMs in the drain's record at the start | The hosts' reports lag, so a VM that was just admitted is missing. 4,096 hosts of 40 VMs also exceed a transaction |

So each host writes a manifest in the transaction with which it confirms the drain. It is cordoned from then on, so the list is complete. The scan remains
for a host that ended without a manifest: one of 0.4.0, or one that died before it confirmed.

The first call that sees the drain end stores the result in the drain's record. Without that, a failure a week later would change the answer. A lost VM
that is destroyed meanwhile keeps a mark in its record.

One wrong guess: for a drain that 0.4.0 had started, the check took the incarnation before a restart to be the present one minus 1. Incarnations are
not consecutive, and a run on a mixed fleet missed a lost VM. Such a drain now counts the lost VMs of every earlier incarnation of the host, which can
report an old loss again.
