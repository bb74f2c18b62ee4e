# Rollouts

**Problem.** The product stopped at one drain. `patch_fleet.py` took one rack at a time, which for 2,000 hosts is 25 hours plus reboots. It died with its terminal, repeated patched racks,
waited for ever for a host that was off, and left one rack empty. The target is 5.5 hours and 1.1 moves a VM, with 120 hosts out at a time and reboots of 14 minutes.

## The records

| option | result |
| --- | --- |
| One record with every host | About 100 bytes a host, so 1 MB at 10,000 hosts, rewritten five times for each host. Not built |
| The host's state in its directive | A host already writes that back after a restore. But each change needs the host's confirmation, which a host that is off never gives. Not built |
| **A head, and one key for each host** | A change of state is one transaction with a record of about 150 bytes. A waiting host has no record, and the head names racks and not their hosts, so a start is one small write |

Every host watches the head, which changes about ten times in a rollout. Any host can be the driver: it rewrites a heartbeat key, and another takes over 2 to 4 s after that stops. Safety does not rest on that.
Each step reads a sequence key first, and writes only if that key and the head are unchanged. Its drains and uncordons are ordinary commands with the step's `issue_revision`, so a driver that wakes from a pause is refused.

## At most once

The host itself writes `ready` to `patching`, on the condition that the head still says `running`, and runs its command only after it has read that write. So a pause that has returned lets no command start.
It then closes its admission as on SIGTERM. A daemon that restarts during the command closes it again before it serves, since the command may still reboot the machine.
It knows that from [a file on its machine](#the-marker-file), and from its record.

A restore can erase that write. Copies are ordered by the number of patches before their version, so the copy that knows of a patch always wins. Three rules use them:

| rule | covers | tests that fail without it, of 37 |
| --- | --- | --- |
| Each host writes back the head and its own record | Every running host, and a pause or an end that the backup lacks | 6 |
| The driver writes back every record that it has seen, and no other host takes over in the first 8 s of a recovery | Hosts that are rebooting | 3 |
| A driver that has no such copies skips each waiting host that has restarted since the rollout began | The driver's death together with the restore | 1 |

The last rule may skip, and cordon, a host that was never patched. It gives no wrong answer, and the operator's repeat patches it. The simulator ran 800 seeds of six faults each (restarts, pauses, outages and restores of etcd,
with late writes, unknown results and stale reads): no command ran twice, and no host was reported as patched without its reboot.

## A crash is no patch

A host counts as back only with a new boot id ([why](bugs/bug-patch-fleet-reboot.md)). A crash during the command gives one too, and at first read `patched`.

| option | result |
| --- | --- |
| Leave it to `health_command` | The first version. Its default was a wrong answer |
| The daemon writes the command's exit to etcd | etcd may be down just then, and a command that reboots never exits. Not built |
| A file that says "running", deleted at the end | A crash between the claim in etcd and that file would read `patched`. Not built |
| **Evidence of completion in the marker file, which the next incarnation registers** | Without evidence the host fails, and a repeated `start` runs its command again |

The evidence is an exit with 0, or a line that the command appends. A command may declare that only its own line counts, as both shipped commands do. The price is that the marker needs a disk.

At first a SIGTERM to the daemon during the command counted too, so an operator's shutdown in the middle of a patch read `patched`. No rule can accept a command that asks init for a reboot and then blocks, and also refuse that shutdown:
in both the daemon sees a running command, a signal from init, and a new boot id.

| option | result |
| --- | --- |
| The signal counts if the command's own session sent it | Under systemd, init sends it. And a script may stop the daemon before it patches. Not built |
| Wrappers for `reboot` and `systemctl` in the command's `PATH` | An absolute path or `sudo` passes them by. Not built |
| **The signal never counts, and the stopping daemon waits up to 10 s for the exit status** | `systemctl reboot` is asynchronous and exits with 0, and the unit's `KillMode=mixed` signals only the daemon. A command that blocks after its request must append its line first, or reads `failed` |

## The marker file

After a restore, the driver's death and a restart of a patching host's daemon, no process remembered the patch. The host admitted VMs until the recovery ended, or for good if every host had restarted, with its reboot still to come.
So the host writes its boot id to a file before it runs its command, and a daemon that finds its own boot id there admits nothing.

| option | result |
| --- | --- |
| Admit nothing during a recovery | It would stop every restarted host's admissions, and not cover a rollout that nobody remembers. Not built |
| A name in the abstract socket namespace, held by the command | It ends with the command, which may exit before the reboot. Not built |
| A file that expires at the reboot timeout, or when the rollout is cancelled | Neither ends the packaged unit, which can still reboot. Not built |
| **A file that only a reboot, an exit status other than 0 or a completed `--restart-only` patch ends** | The operator must delete it to return a host whose reboot never comes. The log says so |

## Whose cordon

The first design noted in the rollout whether a host was cordoned before its turn. That removes a cordon which an operator sets during the patch, and makes a concurrent `drain` of the same host report a safe host that then gets VMs.
So the directive itself says that only a rollout has asked for its cordon, and any other cordon or drain clears that mark.

## Time and moves

`rollout_benchmark HOSTS SPEEDUP` runs the product's hosts in the simulator. Guests are incompressible, 2 to 128 GiB, about 46 a host and 86% of its memory. Pages get 1/1.16 of 25 Gbit/s.
Sizes and rates are divided by 2,048. SPEEDUP shortens drains, reboots and the soak, and the times below are multiplied by it again, and so are the product's fixed delays.
The limit gives each host one raw copy of its guests and one reboot, over the budget.

| hosts | SPEEDUP | time (limit 4.59 h) | hosts patched: half, 90%, all | a drain: p50, p90, max | moves a VM | memory in use at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 100, without the final rebalance, on links with queues | 1 | 5.32 h | 2:59, 4:47, 5:19 | 183, 238, 374 s | 1.070 | 0 to 100% |
| 100 | 1 | 5.35 h | 2:59, 4:43, 5:17 | 185, 205, 205 s | 1.075 | 83 to 90% |
| 100 | 8 | 5.38 h | 3:00, 4:45, 5:20 | 186, 206, 207 s | 1.075 | 83 to 89% |
| 2,000, with 91,311 VMs | 8 | 5.50 h | 3:03, 5:06, 5:26 | 194, 218, 1,197 s | 1.075 | 75 to 89% |

Those rows have idle guests and no uplinks. The benchmark now has uplinks of 200 Gbit/s. Guests under 32 GiB dirty up to 5 MiB/s, the others 100 to 600, and 2% of those 4 GiB/s, in an eighth of their memory.

| hosts | SPEEDUP | time (limit 4.59 h) | hosts patched: half, 90%, all | a drain: p50, p90, max | moves a VM | memory in use at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 8 | 5.42 h | 3:01, 4:45, 5:21 | 190, 211, 237 s | 1.080 | 82 to 89% |
| 2,000, before the fix below | 8 | 5.59 h | 3:05, 5:08, 5:28 | 198, 223, 1,273 s | 1.077 | 82 to 88% |
| 2,000, after it | 8 | 5.58 h | 3:05, 4:56, 5:27 | 198, 220, 593 s | 1.076 | 75 to 89% |

Each row is one run, and no run exceeded its budget. 2,000 hosts take 21 minutes on one core. They missed the target of 5.5 h. Of their attempts, 867 and 813 failed, most because the destination was full or had just been cordoned.

**The drain of 20 minutes.** In the first wave no host has returned, and the holes of a fleet that is 86% full hold no VM of 128 GiB. 24 sources lost the room that their plans had made, and searched for more.
All searched the fleet's first 128 hosts, so they made the same room, one at a time, and 16 still waited after 15 minutes. A search now begins at the source's own name. Five then waited after 5 minutes, and none after 10.

**Steps on changes.** A wave also lost about 30 s to the driver's polling, which SPEEDUP multiplies by 8, and the final rebalance ran at most 128 moves at once.
The driver now watches the usage of each host in progress, and its member record during a health check. A step follows each change, after a pause as long as the last step took.
The relocation runner is bounded by its requests, 64 in 10 ms, and by two moves on each link. Both changes were measured together, one run each:

| hosts, seed | time (limit 4.59 h) | hosts patched: half, 90%, all | a drain: p50, p90, max | the final rebalance | moves a VM | memory in use at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000, seed 1, before the [group moves](group-moves.md) | 5.51 h | 3:01, 5:02, 5:22 | 189, 211, 3,289 s | 8 min | 1.076 | 70 to 100% |
| 2,000, seed 2 | 5.44 h | 3:01, 4:51, 5:21 | 188, 211, 467 s | 5 min | 1.074 | 82 to 88% |
| 300, seed 1 | 5.38 h | 3:00, 4:46, 5:19 | 188, 209, 298 s | 3 min | 1.076 | 75 to 88% |

With seed 1 the last host returns 5 minutes sooner, which is the watches' gain. The rebalance took 8 minutes against 7, so the guess that the limit of 128 slowed it is not confirmed.
Why it ended out of balance was not traced; moves that fail in all three plans would explain both.

**What stands in the way of a margin.** The canary's 27 minutes, 16.7 waves of 189 + 840 s, and one copy to fill the last hosts come to 5.3 h. The rest is the partly filled last wave, and the rebalance's later plans.

With seed 1, at least four sources of the first wave sent write-heavy guests to one host, and needed up to 55 minutes. Each had about 290 KB/s of its scaled link. The throttle was mostly off, or set to 348 KB/s, a quarter of the whole link.
So it seems to take a burst for the path's rate. Its floor of 64 pages a second is also not scaled. A simulated grid then put one or five guests on one destination's link, each dirtying 0.9, 1.3 or 4 times its share.
With 240 and 24 Mbit/s for each, they took 1.15 to 1.44 times their limit. With 2.4, a lone guest was aborted about 180 times in an hour. So the scale causes it, and it is a known issue.

**On real etcd.** Among 520 hosts with 80,000 VMs on five cores, with 30 hosts out and 6 of them draining, etcd served 625 requests and 1.4 MB a second on 1.6 cores, against 220, 0.14 MB and 0.75 when idle. That is one run, and includes the moves.
`rollout status` took 0.08 s. `--dry-run` failed after 2 minutes, since it ran 30 drains' dry runs in turn while the client sent copies to other hosts. It now plans them all from one read, in under a second.

Beyond the limit, the canary and its soak take 27 minutes, in which one host is out and not 120. The pages' overhead is about 6 minutes, and the last wave is only partly full.

The driver takes hosts by turns from the racks, so about two or three of a rack of 40 are out. Its drains use `minimize_moves`, which pairs each with a host that has just returned. Only the first wave's VMs move twice,
so that wave takes the emptiest hosts. The last wave returns empty. Filling it costs 0.005 moves a VM, and not the 0.05 that its share of the bytes suggests, because a rebalance takes the largest VMs.

## What was wrong

- **A drain's plan does not prove that the drain fits.** A source publishes that it is empty at once, and a destination its new VMs up to 2 s later. In that gap a second drain started on a fleet with room for one.
  The highest sum of the last second was not enough. The policy now also compares the hosts' memory with the sum of the directory's VM records, which no move changes.
- **Emptiest first was wrong for a cordoned host.** It stays cordoned, so its VMs take free memory for good, and a fleet that was 85% full stopped at 4 of 15 hosts. An independent, model-run test found it. Such hosts are now last.
- **A restarted daemon closed its admission only if it was still cordoned.** After an uncordon, or a restore of an older backup, it took VMs with its reboot still to come. The same independent test found it.
  It now closes in any case, moves away a VM that arrived first, and the driver cordons it again.
- **`host uncordon` of a host whose command had started succeeded, and the host stayed closed.** An independent, model-run test found it. It is now refused.
- **An empty request selected the whole fleet.** A test that sends empty requests to every method started a rollout. The API now needs `is_whole_fleet`.
- **The driver polled ten times a second through 14-minute reboots.** Its interval now grows to a fortieth of the time since the last change, up to 2 s.
- **The first benchmark had links with queues.** At 1/2,048 of the rate, a queue of 256 KiB is 170 ms, and 8 to 16% of the attempts timed out. The rollout still completed, but a failed move of the final rebalance left a host empty, so that now plans up to three times.

## Choices without a measurement

- The default soak is as long as the canaries took, at most 10 minutes. A fixed default would be either useless on real hosts or an obstacle on a local cluster.
- A failed host that is no canary only uses up the budget. Among 2,000 machines some always fail to boot, and a stop for each would need an operator all night.
- Only a canary's guests are checked for crashes, during the soak. Elsewhere any tenant's own bug would stop the fleet.
- A repeated `start` continues a rollout that stopped for a failed command, and not one that stopped for a sign of a bad patch, since automation repeats commands.
- The packaged command asks a path unit and needs no polkit rule. Its scripts are tested with a stand-in for systemd, and the units pass `systemd-analyze verify`; no test has run the units under systemd.
