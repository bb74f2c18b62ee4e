# `patch_fleet.py` spread a bad patch, and removed an operator's cordon

**Found by** an independent, model-run review.

**A bad patch.** Each patched host crashed after the next rack's drain had ended, so the losses were in no drain's counts. Placement prefers patched hosts, so the script lost every VM, and exited with 0.

It now remembers each patched host's incarnation, and compares the directory's before each reboot and during a drain, which it cancels at a difference. After each rack it asks each patched host, since one that stays down
has no new incarnation, and lists the VMs that were lost or have crashed since its start. It has no soak time, so a crash that takes longer than the whole patch goes unseen.

**The cordon.** It uncordoned whole racks. A cordon has no owner, and a repeated run must remove those of an interrupted one.

| option | verdict |
| --- | --- |
| Leave every cordon that it finds | An interrupted run takes its rack out of service |
| Take a cordon for its own if the host is in a drain | Operators drain faulty hosts too |
| An owner in the directive | Hosts of 0.6.0 serve the commands while the script upgrades them |
| A file for each of its own cordons, in the cluster directory | Chosen. Without the files, a host stays cordoned, and the script says so |

A cordon that an operator sets while the script's own is in force changes nothing, and cannot be seen.

**Tests.** `test_patch_stops_before_the_next_rack`, `test_restart_of_a_patched_host_cancels_the_drain` and `test_repeated_patch_removes_only_its_own_cordons`.
