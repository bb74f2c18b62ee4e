# The order in which a host's VMs move

## Problem

A host loop's cost is [per packet](batching.md), and a busy pair of hosts exchanges two packets in each interval, whatever they hold. In
`rack-drain` each guest uses 2 of 13 backends. VMs moved in the order of their ids, so from the first second to the last, nearly every backend
talked to all 40 sources and all 40 destinations. About half of all packets were to or from a backend.

## Options

| option | result | kept |
| --- | --- | --- |
| Place siblings together | Not built. A guest's twenty siblings are spread over the rack, so no partition keeps more than a few together | no |
| Sort by the busiest peer host | Not built. It ignores the second backend, and with skewed traffic the busiest host is often a sibling's | no |
| **Next is the VM whose peer hosts' traffic has moved furthest** | Half-way through, at an interval of 5 ms, backends sent 104,000 packets a second against 141,000 to 145,000 | yes |

A VM's operations are counted per peer host, as shares of its own total. The order is computed once, when the host reads its plan. Only VMs of one
size and one planned destination trade their turns, so [the plan's use of the links](placement.md#fewer-destinations-than-sources) is unchanged.

It gains nothing where all of a host's VMs use the same backends, or where their sizes all differ.
