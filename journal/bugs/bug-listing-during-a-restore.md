# The history check took the old members' answer for a claim

One run of `test_promises_hold[restores]` reported `epoch_decreased`: a listing from 23.88 to 24.01 s showed a VM running at epoch 18, and the next showed it lost at epoch 14. pytest had deleted the recording, so a bug of the product was not excluded.
A failed run's recording is now copied to `build/checks/recordings`.

A VM whose host dies before it claims the VM again keeps the backup's record. The check allows that unless a listing shows the VM alive in the restored directory. But the harness erases the members one by one, which takes 0.1 to 0.8 s, and they answer meanwhile.

## Reproduction

Runs of the same profile under load, 9 with that seed and 9 with others, did not repeat it: few restores have a host's death beside them. So a variant killed a host within 4 s of each restore, and started four listings with each erasure.
Three of its first 12 runs gave `epoch_decreased`, with recordings:

| the listing that shows the VM running | the members are erased | the VM's host dies | why the restored members did not answer it |
| --- | --- | --- | --- |
| 30.12 to 34.70 s | 30.00 to 30.64 s | 29.26 s | The backup lacks the VM. The listing waited for the dead host's status |
| 26.25 to 28.33 s | 26.23 to 26.59 s | 26.44 s | The backup has epoch 8 and the listing 12, and the host was dead before any member restarted |
| 42.66 to 42.95 s | 42.61 to 42.91 s | 43.16 s | It ended 40 ms after the erasure, before the members had their disks |

In each, the old members answered, and the later `lost` is the documented result. None is a bug of the product. The first alarm has the same form, but its own cause stays inferred.

## The rule

A listing that starts after the erasure is a claim. For one that starts during it:

| it is a claim if it ends after | result |
| --- | --- |
| Always, as at first | The false alarms |
| The last member has restarted | Too weak: two members can answer before that |
| The erasure | The three false alarms above |
| **The start of the first restored member, unless the VM's host was dead from then until the listing ended** | Chosen |

A false alarm remains possible if such a listing waits for another host, and the VM's own host dies after the restart but before its claim.
