# Placement

## The problem

A drain has three goals that conflict. It must fit in a nearly full fleet, which wants packing. It
must finish at the link's floor, which wants one destination for each source. And a rolling patch
should move each VM once, which wants the few hosts that are already patched. No host may pay for
this with work that grows with the fleet.

## Who decides

| option | outcome |
| --- | --- |
| Each source samples destinations by itself | Not built. With 40 sources choosing among 40 destinations at random, the busiest link carries three or four sources, and sampling cannot see that a large VM on another source needs the only large hole |
| Each source takes the destination with its own index | Not built. It pairs perfectly for equal racks, and knows nothing of memory, groups or a second drain |
| **The client that starts the drain plans it once** | Chosen. It reads three small records per host. Each source gets its share and eight spare hosts in its own key, and needs no read before its first attempt |

Sources [leave the plan](rack-scheduler.md) where a link is slow. The plan is a hint, and admission decides, so there is still no master: the planner can die as soon
as it has written. A source whose planned destination fails reads one page of 128 hosts and its
spares. Blocked in a fleet of 601 hosts, it makes at most three requests a second
(`BlockedHostReadsAtABoundedRateAndFindsALateHostInALargeFleet`).

Free memory comes from a usage record that each host writes when it changes. Deriving it from the VM
records would read 80,000 of them at the start of a drain, and would miss sealed copies.

## Which algorithm

`placement_benchmark` prints these. Each instance has a solution: every destination has room for one
to six VMs of 1 to 30 GiB plus the slack, and a fifth of the VMs are in anti-affinity groups. The
figure is how many of 200 seeds were placed completely.

| destinations | slack | pair | best fit decreasing | best fit with swaps |
| --- | --- | --- | --- | --- |
| 10 | 0% | 123 | 135 | 174 |
| 10 | 2% | 165 | 158 | 195 |
| 10 | 5% | 185 | 172 | 200 |
| 10 | 20% | 198 | 191 | 200 |
| 60 | 0% | 111 | 162 | 185 |
| 60 | 2% | 197 | 198 | 200 |
| 450 | 0% | 43 | 196 | 199 |
| 450 | 2% | 200 | 200 | 200 |

With room to spare (40 VMs of 2 GiB per source, 256 GiB free per destination; one run on a busy
machine):

| sources to destinations | strategy | busiest link, in sources | host pairs | CPU time |
| --- | --- | --- | --- | --- |
| 40 to 40 | pair | 1.0 | 40 | 0.2 ms |
| 40 to 40 | best fit | 3.2 | 520 | 0.7 ms |
| 40 to 1,960 | pair | 1.0 | 40 | 1.7 ms |
| 40 to 1,960 | best fit | 3.2 | 520 | 25 ms |
| 400 to 9,600 | pair | 1.0 | 400 | 53 ms |
| 400 to 9,600 | best fit | 3.2 | 16,000 | 1.3 s |

The planner pairs, and uses best fit with swaps only if that places more VMs.

## Fewer destinations than sources

Pairing balances the bytes and still missed the floor by up to 44%. A source gives its link to its
oldest attempt, so when two sources pick one destination, another destination idles. `cutover
simulate` with rack-drain's guests and links; seconds with 40 in flight, and with the default 4:

| sources to destinations | floor | pair | least loaded for each VM | wrap-around |
| --- | --- | --- | --- | --- |
| 3 to 2 | 15.0 | 19.0, 19.0 | 18.0, 15.9 | 15.5, 15.1 |
| 4 to 3 | 13.3 | 17.1, 18.0 | 20.0, 17.6 | 13.5, 13.5 |
| 5 to 2 | 25.0 | 27.7, 29.2 | not run | 25.1, 25.1 |
| 7 to 5 | 14.0 | 18.8, 20.1 | not run | 14.7, 14.2 |
| 8 to 4 | 20.0 | 20.1, 20.1 | not run | 20.1, 20.1 |

Interleaving the VMs over all destinations was the first guess, and it was worse in one case of four:
the sources still collide, only more often. McNaughton's wrap-around rule for preemptive scheduling
fills one destination after another, so at most one source crosses from each to the next, and it
arrives as that link becomes free. The planner applies it whenever a destination link is the
bottleneck.

## Wrong guesses

- Best fit decreasing was expected to beat pairing whenever memory is tight. On 10 destinations
  with 2% slack or more, it loses. Placing large VMs first is most of the gain, and both do that.
  The swaps are what close the gap: 172 to 200 at 5% slack.
- A strict preference for patched hosts sends a whole rack to one patched canary. The preference
  therefore ended at four times the floor. That factor was a judgement, and
  [measuring it](#few-patched-hosts) removed it from the default.
- A source kept its last read of a planned destination until a VM needed another host. On real
  processes, a destination that had restarted meanwhile refused 31 VMs in a row as fenced, and each
  then went to a busy link. Any failure now invalidates the read, and failures are remembered per
  incarnation, so the source returns to its own destination.

## Single migrations

`migrate` without a destination has no plan. It took the least loaded host by the usage records, which lag by up to 0.5 s, so commands
that ran together all took the same one. Destinations used, in `ConcurrentMigrationTest`:

| choice | 8 VMs from one source, 8 hosts | 12 VMs from 12 sources, 12 hosts |
| --- | --- | --- |
| The emptiest host | 1 | 1 |
| Count the source's own attempts, and draw among free links in proportion to free memory | 8 | 7 |
| The same, but only among the emptiest third, and in proportion to the link's rate (chosen) | 8 | 5 |

The second rule lets a free link outweigh any difference in memory. In `heavy-precopy` the two sources would then send VMs to each other
while two hosts are empty. The better of two random hosts was not built: with two or three destinations it is the old rule. A destination that refuses while it is
busy would be exact, but costs an attempt and two directory writes for each collision.

## Rolling patch

Four racks of 18 VMs, patched in turn, take 90 moves: only the first rack's VMs move twice, which is
the minimum without an empty patched rack (`RollingPatchMovesOnlyTheFirstRackTwice`).

## Few patched hosts

After a canary, every source prefers the same host. `cutover simulate`, with about 32 MiB of guests on each source and 16 MiB/s links, so
a floor of 2 s for one drain. The columns are the planner's limit for patched links, in floors; the cells are seconds, and moves where they differ:

| case | 4 (0.3.0) | 2 | 1.25 | 1 | the source's remaining VMs fit the floor | tie-break only (chosen) |
| --- | --- | --- | --- | --- | --- | --- |
| 8 sources, 1 of 8 destinations patched | 8.2 | 4.1 | 2.6 | 2.7 | 2.2 | 2.2 |
| 40 sources, 1 of 40 | 8.2 | 4.1 | 2.6 | 2.4 | 2.2 | 2.2 |
| 8 sources, 4 of 8 | 4.2 | 4.2 | 2.7 | 2.7 | 2.2 | 2.2 |
| 8 concurrent drains of one host, 1 of 8 | 14.2 | 6.1 | 3.6 | 5.1 | 2.1 | 2.1 |
| 32 hosts, rack by rack | 10.8 | 10.8 | 10.8 | 10.8 | 10.8 | 10.8 |
| 32 hosts: 1, 7, then racks | 24.9, 330 | 19.7, 370 | 15.9, 384 | 16.2, 402 | 15.7, 402 | 14.8, 390 |
| 32 hosts: 1, 3, 8, 20 | 18.0, 330 | 18.0, 330 | 15.9, 384 | 16.8, 406 | 18.0, 398 | 16.1, 390 |

A limit of 1 looked free and was not: each source's first VM goes to the patched link, and holds a slot there. Testing all of a source's
remaining VMs cured that, and was no better than the simpler tie-break. The trade is real in the last two rows, where the limit of 4 saves 15% of
the moves and costs 12 to 68% more time, so it remains as `--minimize-moves`. Equal racks and single hosts gain nothing from it.

Two other choices had the same fault, with no limit across sources:

| choice | change | before | after |
| --- | --- | --- | --- |
| A source's fallback, when 4 of 8 planned destinations die | Patched only breaks ties | 12.2 s, or 9.2 s with a planner's limit of 1 | 3.5 s, or 3.1 s |
| 48 `migrate` commands on 12 sources, 1 patched host (1.8 s with none) | Patched hosts are preferred only if they are a third of those that fit | 12.3 s | 1.9 s |

A single `migrate` in a large fleet therefore no longer seeks out a lone patched host. It cannot know that it is alone.

## Not solved

[Peers, attributes and making room](placement-groups.md) have their own entry. With no slack
at all, 1 to 26 instances in 200 have a solution that the swaps miss.

When one of rack-drain's 40 destinations dies after 0.5 s, the simulated drain takes 14.7 s (killed)
to 16.0 s (paused) where 12.5 s is possible. Its source falls back on destinations whose links are
busy, and gets half of one link at a time until they finish.
