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

## What it gains alone

Three alternating runs on a quiet Zen 3, with every other change on. Fewer packets let the hosts choose a shorter interval.

| | by id | by common peers |
| --- | --- | --- |
| stall p50, ms | 11.2, 10.7, 9.8 | 9.3, 9.3, 8.7 |
| stall p99 | 18.7, 16.5, 16.1 | 14.3, 15.5, 15.2 |
| mean time between a host's flushes | 3.3, 3.3, 2.7 | 2.8, 2.7, 2.3 |
| cores of the host loops | 21.0, 21.5, 21.2 | 20.3, 20.2, 20.0 |
| longest operation | 31, 30, 29 | 49, 36, 37 |

The last row is **not explained**. Those operations were in the first 0.35 s, before any cut, and the first VM is the same in both orders.
