# Which bottleneck a queue belongs to, and what the scheduler makes of it

## Problem

After the [plan edits](plan-edits.md), `three-racks-faults` took 2.60 times its limit, two slow destinations 9.6 s of 9, and a full uplink separated 10% of the peers. Traces of each report and each rate decision
showed that most causes were below the solver.

## What each change gained

`cutover simulate`, one run for each figure. Runs are chaotic: an unrelated change moves a drawn fleet by up to 0.25, so only means and traced causes count. "Quiet fleets" are drawn fleets without dirty pages or backends.

| cause | change | case | before | after |
| --- | --- | --- | --- | --- |
| A buffer of 4 MiB holds 0.17 ms at 200 Gbit/s, under the target delay. The uplink then shows only as lost probes, which lowered single paths | A loss counts for the bottleneck that has most of the path's queue. Measured with probes at the fastest path's interval, and counts in the locator | 40 sources on one uplink: pairs, cancels | 94.7%, 3 | 99.4%, 0 |
| Two probed paths had separate queues at once, which lowered the host's rate | Four paths are probed. Measured with the next row, and with trials that end if their path waits for the source | fleets 605, 631 | 1.62, 1.26 | 1.41, 1.14 |
| The overshoot of all hosts' slow start made a slow destination look like the source's link for 1.5 s | The locator ignores queues of up to 2 ms in a path's first 100 ms. Ignoring all of them hid a slow source's own link, and a needless trial then cost 5.5 s against 3.8 | one slow destination of 16, with the row above | 10.7 s | 9.5 s |
| A path at its own limit named `link` while it waited behind another's batch, so a trial that doubled the rate proved nothing | A path that uses its whole rate names `path` | fleet 606, full and then quiet | 2.06 | 1.15 |
| Weights of 0.25 to 4 gave rates of about 1 to 3 | Weights also scale the lasting decrease and a light sender's recovery | mean of 15 quiet fleets; 620; 636 | 1.249; 1.25; 1.40 | 1.234; 1.15; 1.25 |
| A VM of 4 GiB whose destination died went to the end of its source's queue. By then only the slow and the dead hosts had room | Its first failure keeps its turn, the scheduler makes room at once, and a silent rack is the last choice | `three-racks-faults` with 12 hosts a rack; at full size, with the rows above | 1.11; not ended at 1.9 | 1.07; 1.17 |
| Room was held for a cancelled VM, but not time, so one host got 1.9 GiB more | A claim counts as load | two slow destinations of 40, seeds 1 and 2 | 8.9, 9.5 s | 8.9, 8.7 s |
| A guest had dirtied its working set while its attempt waited. It showed no stores, so its first resends were whole pages, and throttled it | Pages that were dirty before the first batch get block hashes, if they are many | hot guests on one uplink: progress, time | 0.987, 7.9 s | 1.000, 7.1 s |
| On 115 real sources, a slow one cancelled 1.3 GiB of a 2 GiB copy for a host that was no faster | No cancel unless the source's recent paths promise a gain | four paths that all become slow, in the model of the unit tests | 89 s, 3 cancels | 41 s, 0 |

A cancel now also waits as long as the new attempt would need to catch up. That has no measurement of its own, and neither rule for cancels has run on real machines.

## Results

| case | target | result |
| --- | --- | --- |
| Twenty drawn fleets that nothing was tuned to (from seed 700): median, worst | 1.25, 2 | 1.10, 1.50; 91% of the pairs. Three exceed 1.25, and were not traced |
| Two slow destinations of 40, three seeds | 9 s | 8.9, 9.1 and 9.2 s; 8.7 to 8.9 before the locator's last change |
| Ten sources behind a full uplink: pairs | 95% | 99%, from 90% |
| `three-racks-faults`, before the rules for cancels and claims | 1.25 | 1.17, with 92% of the pairs; the plan has about 94% |

## What failed

The [patch](share-attribution-variants.patch), for commit 202f3edd, has the solver's variants behind environment variables. Means are of 15 or 24 quiet fleets, most of them chosen for being slow.

| variant | without | with |
| --- | --- | --- |
| Always send to four planned hosts at once (`PA=1`) | 1.249 | 1.282 |
| A goal from each rack's remaining bytes over its highest rate (`G1=1 GG=1`) | 1.249 | 1.248 |
| A full downlink bounds all hosts of its rack (`G3=1`) | 1.170 | 1.168 |
| A trial before the source has an average (`TM=1`): two slow destinations | 1.252 | 1.261 |
| Restart the host's slow start when a second path begins: one slow destination, four seeds | 1.310 | 1.342 |

- **Hot pages in turn** were not needed. The throttle came from missing hashes, and not from the share of the uplink.
- **The worst drawn fleets were blamed on the solver.** The limit lets a destination take as many non-zero bytes as it has free memory, but a VM's zero pages take room too. With each fleet's mean share of zero pages,
  fleets 604, 605, 612 and 636 need about 115, 31, 36 and 28 s, against limits of 80, 25, 26 and 20. Their drains take 114, 34, 39 and 25 s. That estimate is no bound, since the sparsest VMs could go to the slow hosts.
- **Stolen time in the simulator** (`stolen_fraction`) does not reproduce the real tail. A source that runs half of the time ends with the others, at 1.4 times the limit, since its queued pages keep leaving.
  On the real machines the network's tunnel loses that time too.

## Which rules matter

Each rule was switched off alone for the scheduler's unit tests, and a few also for 12 quiet fleets, whose mean is 1.218 with all rules.

| rule | without it | |
| --- | --- | --- |
| A fall of a destination's rate revokes its proof | 1.204, and no test fails | deleted |
| A source at its own limit is compared only with its rack | The same pairs on a full uplink in four seeds, and no test fails | deleted |
| Behind a full uplink, a path must be below an eighth or late | 1.232; 99.5% of the pairs against 99.8% | kept |
| No trial for 2 s after the source's own link was the limit | 1.206, but 89.6% of the pairs against 90.5%, and a test fails | kept |
| A source that holds its proven rate proves its other hosts | 1.201; a collapsed destination costs 8.2 s against 6.3 | kept |
| A jump stands in for a trial's rate; a trial's base follows a falling rate | Each: a collapsed destination costs 55 s against 6.3 | kept |
| No yielding without a full link; a source that has gained tries again; evictions; a cancel's mean of two rates | Each fails a test | kept |
| A path keeps its last bottleneck; a short wait before a cancel; a failed trial forgets rates | With the eighth's rule, together: two slow destinations take 9.1 to 9.3 s against 8.7 to 8.9 | kept |
| A source's own goal, the weights' feedback, the last source's evidence, suspected hosts, the racks' fractions, groups that follow, trials on planned hosts, a clear trial's early end, a slow trial host | No test fails, and the fleets were not run | kept |

## The rack scope and hosts of 0.6.0

Plans only preferred newer hosts for such a VM. An old destination could not enforce the scope, and an old source did not report it, so its drain could break the scope or fail after a dry run that fitted.
Preference cannot repair that, since the VM is then out of reach. It now never moves to such a host, at the cost of a blocked drain in a fleet that has no other.
