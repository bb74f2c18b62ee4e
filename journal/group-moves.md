# The scheduler moves groups of peers

## Problem

Where the destinations' downlinks are the limit, drawn fleets 707 and 708 kept 42 and 37% of their pairs, although their plans cut none. A trace showed why. The [solver](plan-edits.md) moved one VM in each answer,
to whichever host would end first, and the rates behind a shared downlink change with each answer. One group of eight ended on four hosts. It also gave sources a goal from rates that not all could have at once.

Eleven small fleets of kinds that the generator does not draw then showed two faults that cost far more time.

## What each change gained

`cutover simulate`, one run for each figure. The first table has means of ten drawn fleets without dirty pages or backends (604, 605, 606, 612, 623, 635, 636, 707, 708 and 714), which were chosen for being slow or for separating peers.
Runs are chaotic. An unrelated change moved the mean of the pairs by 4 points and single fleets' times by 0.3, so only the first rows' gains exceed the noise.

| version | time over the limit | pairs together |
| --- | --- | --- |
| Before | 1.315 | 81% |
| Whole groups leave a late host first, and a trial takes a whole group | 1.306 | 88% |
| And no goal before the drain's remaining bytes over its highest total rate | 1.269 | 88% |
| The same with its present total rate; and then without whole groups for trials | 1.290; 1.286 | 89%; 86% |
| With the two fixes below, and a split only of a group that needs half of the goal | 1.283 | 87% |
| The final code, on a later commit | 1.281 | 91% |

| cause | change | case | before | after |
| --- | --- | --- | --- | --- |
| A cancel waits as long as a new attempt needs to catch up. That time was computed at the source's own rate, so for a lone VM it grew as fast as the wait | It is computed at the new host's assumed rate, until a trial has failed | One VM of 16 GiB, whose planned host has a fifth of the others' rate | 5.20 | 1.24 |
| A lone path compares its queue with that of the host that was heard last. That is the scheduler, behind the same downlink, so all sources named their own links | A source with over 10 s left tries one host of another rack. Without another rack it starts no trial | Four sources, whose planned rack has a downlink of half a host's link | 3.24 | 1.28 |
| A first speculative trial could find a slow host in a drain that was too short for a cancel | It must gain 2 s, not 1 | 16 hosts, one at a tenth of the rate, in a drain of 2 s | 2.2 in one seed of six, in some builds | at most 1.32 in six |
| A whole group that left an unhealthy host could make its next host the last | It must end within 5% of the goal, or of its first VM alone | two slow destinations of 40 | 9.8 s | 9.0 s |

The rule that let single VMs follow a peer that had moved is deleted.

## Results

| case | before | now |
| --- | --- | --- |
| Twenty fleets that nothing was tuned to (from seed 720): median, worst; pairs | | 1.06, 1.59; 96% |
| The two of them above 1.25, which are bound by downlinks: 730, 738 | 1.56, 1.44 | 1.59, 1.35 |
| Fleets 707 and 708; pairs | 1.16, 1.11; 42%, 37% | 1.11, 1.17; 59%, 57%. One commit earlier 70% and 76% |
| Fleet 710 | 1.31 | 1.26 |
| Fleet 636 without dirty pages, the worst change | 1.33 | 1.64; from 1.23 to 1.55 in the variants |
| `three-racks`; pairs | 1.05; 93.4% | 1.05; 93.1% |
| `three-racks-faults`; pairs | 1.10 | 1.11; 92.7% |
| Two slow destinations of 40 (target 9 s); pairs | 8.79 s; 97% | 8.85, 8.86 and 8.61 s; 98% |
| Hot guests on one uplink; a large source; ten sources behind a full uplink, with their pairs | 1.12; 1.08; 1.03, 99.2% | 1.09; 1.07; 1.02, 98.5% |
| Three drains at once; one empty rack | 1.05; 1.08 | 1.02; 1.04 |

The last two rows' earlier figures are from older commits, so their gains are not these changes'. The other small fleets end at 1.04 to 1.16: eight sources with two or three destinations, destinations that end 93% full, three hosts in all,
and one group of 32 VMs. A nearly full fleet with one slow host takes 1.30.

## What failed

The [patch](group-moves-variants.patch), for commit 62583d35, has the variants behind environment variables.

- **Sending a split group's members after the first one** (`ST`): 88.6% of the pairs with it, and 89.3% without.
- **Splitting only on a host that is 1.25 or 1.6 times later** (`SP`) gave 90 and 91%, and nothing once small groups were exempt. It would also let one large group end that much later.
- **A goal from the present total rate** (`GD=2`). If only sources with slow destinations remain, it is their own time, and none would try another host.
- **Doubting the link in every drain** (`LM=0`). A trial on a slow host took a drain of 3.9 s to 5.3.
- **Asking 2 s of every speculative trial.** A source with four slow destinations then stopped at three: 7.6 s against a bound of 7.

## What stands in the way

- **95% of the pairs in `three-racks`.** No host has room for a `search` or a `replica` circle. An enumeration of all their splits gives 94.9% as the mean optimum over seeds. The plan keeps 94.7% of the weight, and the drain loses 1.5 points more.
- **Downlinks.** The solver has a rate for each host, and none for a rack. So hosts behind one downlink seem slow by turns, and groups that have started are still split. The worst fleets are all of this kind.
- Three sources of 25 Gbit/s with nine destinations of 5 take 1.70 times a limit of 4 s, since each trial adds one host.
- In fleet 714 one of a source's two paths sent nothing for 1.6 s, twice, although it had attempts and the source's link had room. That was not traced.
- None of this has run on real machines.
