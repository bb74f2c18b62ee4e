# The time of each new command

**Problem.** The commands of version 0.7.0 were built on fleets of like VMs without attributes. `tools/time_commands.py` times them on another kind:
VMs of 1 to 16 MiB, on hosts that are filled unevenly and to about half, each with five labels, one of them unique. A tenth are in affinity groups of three, and a fifth in anti-affinity groups, half of those with the rack scope.

The small fleet has 8 hosts and 80 VMs, and the large one 150 hosts and 30,000. The daemons, etcd and the clients shared five cores of a busy Xeon VM, with the `dev` preset.
Each cell has the median and the maximum of three runs in ms, or one run. The CLI's time includes its start and its handshake, about 45 ms. The API's is that of the gRPC methods within the Python call, so for a drain only its start.
Every command is in all three.

| | small: CLI | API | Python | large: CLI | API | Python |
| --- | --- | --- | --- | --- | --- | --- |
| `vm create`, placed | 57 (62) | 15 (53) | 15 (53) | 57 (58) | 25 (51) | 72 (76) |
| with an affinity group | 52 (54) | 6 (14) | 6 (14) | 58 (61) | 13 (30) | 13 (30) |
| with a rack scope | 81 (104) | 60 (69) | 60 (70) | 73 (82) | 26 (26) | 26 (26) |
| `vm update`, a label | 61 (77) | 7 (8) | 40 (44) | 54 (64) | 3 (4) | 24 (33) |
| `vm update`, a group | 64 (72) | 7 (10) | 43 (59) | 56 (60) | 3 (4) | 21 (35) |
| `migrate --cancel`, idle | 51 (54) | 1 (1) | 36 (53) | 46 (52) | 1 (2) | 18 (19) |
| `vm list` | 62 (68) | 18 (19) | 20 (20) | 828 (841) | 456 (535) | 1,063 (1,165) |
| `vm create`, 256 MiB image | 1,772 (1,860) | 1,283 (1,402) | 1,760 (1,918) | 1,785 (1,875) | 1,279 (1,329) | 1,820 (1,864) |
| `rebalance --dry-run` | 73 (116) | 14 (48) | 15 (48) | 366 (374) | 153 (343) | 156 (346) |
| `drain --rack --dry-run` | 56 (85) | 19 (22) | 19 (22) | 160 (678) | 126 (134) | 139 (148) |
| `rollout start --dry-run` | 75 (77) | 14 (16) | 14 (16) | 315 (324) | 101 (116) | 101 (116) |
| `rebalance` | 179 | | | 6,646 | | |
| `drain --urgent`, a host | 218 (218) | 16 (16) | 149 (149) | 1,777 (1,777) | 52 (52) | 406 (406) |
| `drain --rack 0 --urgent` | 210 | | | 20,042 | | |
| `drain report`, a rack | 51 (52) | 26 (31) | 26 (31) | 149 (162) | 111 (116) | 158 (158) |
| `rebalance` into that rack: 14 and 1,308 moves | | 140 | | | 8,528 | |
| `rollout start --detach` | 57 (296) | 173 (183) | 184 (198) | 1,333 (1,450) | 1,505 (1,514) | 1,543 (1,544) |
| `rollout pause` | 57 (60) | 17 (20) | 24 (27) | 171 (192) | 50 (78) | 53 (81) |
| `rollout resume` | 54 (55) | 31 (41) | 44 (79) | 136 (157) | 63 (76) | 74 (88) |
| `rollout cancel` | 63 (64) | 20 (27) | 23 (36) | 125 (162) | 78 (89) | 84 (93) |
| `rollout status`, running | 49 (64) | 12 (96) | 13 (96) | 65 (83) | 19 (22) | 19 (22) |
| `rollout start --soak 0` | 6,237 | | | 137,670 | | |
| `rollout report` | 65 (71) | 19 (90) | 20 (92) | 1,347 (1,350) | 1,020 (1,128) | 1,371 (1,545) |

`migrate --cancel` found no attempt, so its row is the path without the abort. The VMs are empty, so a drain's time is the control plane's: about 300 moves a second.

## The gaps

| gap, in the large fleet | cause | change | after |
| --- | --- | --- | --- |
| `rollout start --dry-run` had not returned after 100 s, and filled the five cores | It planned 108 drains twice, and each plan copied every group of the fleet several times. No host acknowledged the call, so the CLI kept sending copies to more hosts | First fit on one copy of the fleet settles each host that plainly fits. Only the others get a drain's plan. Rollout and placement calls are [acknowledged](repeated-starts.md#the-host-acknowledges-the-call) | 0.3 s. The two changes were not measured apart |
| Eight Python clients took about five minutes to create the VMs on named hosts | Past 64 channels a client dropped them all, so most calls began with two TLS handshakes | It keeps 256, and drops the least recently used | Under four minutes, by estimate from the whole run. It was not timed alone |

A fleet too full for first fit still plans its drains twice, and that was not timed.

## What remains

- `rollout start` lists every VM, to tell earlier losses from its own: 1.3 s for 30,000.
- `rollout report` reads every VM and attempt, in pages: 1.0 s for 30,000 VMs and 42,000 moves.
- Python's `update_vm` and `cancel_migration` first search for the VM's host, which is most of their 20 ms.
