# Peers, attributes, room and balance

## Problem

The [plan](placement.md) saw VMs only by size. Where a source had to use several destinations, it separated VMs that share channels at random: `three-racks` kept 51% of such pairs. A VM of 64 GiB had no
destination in a fleet with 360 GiB free in holes of 40. Nothing evened out a fleet after a patch, and a VM's attributes were fixed at its creation.

## Who knows the peers

| option | result |
| --- | --- |
| Ask the sources while the plan is made | Not built. It needs a new exchange, and a rebalance would ask a thousand hosts |
| The source divides its VMs among the destinations that the plan gave it | Not built. The plan would choose holes without knowing the groups' sizes |
| **Hosts publish their pairs in their reports** | Idle hosts wrote nothing, so each now samples its pairs every 200 ms. It writes when the set changes, and for weights alone once a minute |

A weight is 1 plus the base-16 logarithm of the pair's operations, plus 8 for a mapping. A linear weight would make the split depend on noise between pairs with like traffic.

## Placing groups

Pairing now takes connected components, the largest first. One that no host can hold is split by greedy graph growing from several seeds, and the parts return to the queue. The cost of a prefix is its cut over the
bytes that it helps to place; the cut alone always chose one VM. If a group has taken the only hole of a large VM, the plan is repeated in order of the groups' largest VMs.

`three-racks` with 5 hosts a rack and uplinks of 25 Gbit/s, in the simulator, one run each:

| version | pairs together | time over the limit |
| --- | --- | --- |
| Before, seed 1 | 70.9% | 1.11 |
| With groups in the plan, seed 1 | 92.1% | 1.11 |
| And a scheduler that moves whole groups, seeds 1 and 2 | 93.9%, 96.0% | 1.11, 1.10 |

At full size the plan keeps 94.5% of 7,096 pairs. The drain ends with 86.3% at 1.06 times its limit (commit 106d5265, one run), and with 64.8% under an earlier scheduler. The difference arises while it runs, and was not traced.

`placement_benchmark` plans 40 sources among 2,000 hosts, with rings of 8 VMs of 2 to 128 GiB. Over 8 seeds it keeps 98 to 100% of the pairs in a fleet that is 70% full, 91 to 93% at 86%, and 85 to 87% at 92%.

95% is about the most that `three-racks` allows. Its `search` circles have 7.5 GiB and its `replica` circles 8, and the largest hole has 5. By a count of their edges, the best splits lose about 12 of every 196 pairs, depending on the seed.

## Making room and balancing

`RelocationPlanner` moves groups between hosts that are not draining, and no move needs the room that another frees. So the moves need no order, and one failure blocks no other.
`RelocationRunner` asks the VMs' hosts by datagram. Directives in etcd were the alternative, which would survive the runner's host; but a drain's source takes its plan with it anyway, and a rebalance is simply repeated.

Room is made within best fit decreasing, for each VM that fits nowhere. The usual plan then runs on the result. `placement_benchmark`, one run on a busy machine, with hosts of 512 GiB and VMs of 2 to 128 GiB:

| sources, destinations, fill | bytes to drain | VMs without a host before, after | relocations | time without room, further time |
| --- | --- | --- | --- | --- |
| 1, 19, 90% | 462 GiB | 3, 0 | 3 with 8 GiB | 0.1 ms, 0.7 ms |
| 40, 1,960, 86% | 17.2 TiB | 9, 0 | 37 with 414 GiB | 68 ms, 48 ms |
| 40, 1,960, 92% | 18.5 TiB | 103, 0 | 230 with 1.72 TiB | 68 ms, 92 ms |
| 40, 1,960, 96% | 19.2 TiB | 115, 0 | 353 with 3.96 TiB | 121 ms, 102 ms |
| 120, 1,880, 86% | 51.5 TiB | 23, 0 | 94 with 1.03 TiB | 212 ms, 174 ms |

In the simulator, 8 sources that each have one VM of 2 GiB and 19 of 256 MiB drain into 88 hosts with holes of 1.25 GiB. That takes 24 relocations and 1.11 times the limit, with no refused attempt (two seeds).

| rebalance of hosts that are 50 to 100% full | moves | used memory afterwards | time to plan |
| --- | --- | --- | --- |
| 20 hosts, 767 VMs | 11 | 378 to 412 GiB | 0.3 ms |
| 2,000 hosts, 71,506 VMs | 1,227 | 362 to 398 GiB | 34 ms |
| 10,000 hosts, 362,891 VMs | 6,169 | 366 to 402 GiB | 204 ms |

From the hosts' records, those three take 0.8, 99 and 569 ms, and the choice of a new VM's host 0.05, 4 and 24 ms.
Plans with groups of 40 peers take 22 ms for 40 sources among 2,000 hosts, and 0.9 s for 400 among 10,000.

## Updates

| where the spec is changed | result |
| --- | --- |
| In the record, by any host | A restore would lose it, and the owner, which reports to plans, would learn of it late |
| At the owner, and refused during a move | A move can take an hour |
| **At the owner, until the seal** | The spec has a revision. FINAL carries it if it has changed, each transition writes the higher one, and a destination takes the record's if a source of 0.6.0 sends an older one |

## Anti-affinity across racks

Plans read usages that are up to 0.5 s old, so two drains could send members to one rack. A lock for each rack and group in etcd would need a rule for when it is stale, a collector, and a repair after a restore.
Instead a destination publishes the group in its usage, and then reads its rack's other usages through the log. Of two that race, at least one sees the other, and the VM with the higher id gives way after 0.3 s.
It needs no new key, and sees the VMs of 0.6.0 hosts. The list of a rack's hosts may be 10 ms old for each host of the fleet, so a host that has joined the rack within that time can be missed.

## Concurrent creations

Clients that read the same usages all choose the emptiest host. A random choice would spread them, but place single VMs badly. So `CreateVm` takes the reservation that the client expects, and refuses above it.
The slack doubles with every second refusal. A single VM goes to the emptiest host, and a burst spreads.

## Wrong guesses

- The host that serves a rebalance probed itself, which the prober counts as unreachable. It was then left out, and split an affinity group of concurrent creations.
- Room was made only in the plan. The death of the host that made it left the VM without a destination for good. A blocked source now plans again, on one page of the fleet.
- A second drain counted on the hole that the first one's relocations were about to fill. Plans now record their relocations' sizes.
- A rebalance gave each host one role. One that had taken a large VM could then give a small one, so a second rebalance often moved more. Passes now repeat within one plan, at the cost of reading every report.
- A dry run promised room to a source of 0.6.0, which never asks for it.
- The most recently patched host won every tie, so drains filled it while other patched hosts stayed empty. Free memory now comes first.

## Not solved

- Only a VM that fits nowhere gets room. A group does not, and is split.
- Plans take the emptiest hosts, and so use up large holes. Making room restores one when it is needed.
- A rebalance neither gathers an affinity group nor parts members that share a rack.
- Weights count operations since the pair met, not their present rate.
