# The history check took the old members' answer for a claim

One run of `test_promises_hold[restores]` reported `epoch_decreased`: a listing from 23.88 to 24.01 s showed a VM running at epoch 18, and the next showed it lost at epoch 14. The recording had been deleted, and only the first lines of the report remained.

That seed's first restore begins at about 24 s. A VM whose host dies before it claims the VM again keeps the backup's record, which the check allows if no listing shows the VM alive after the restore began. But the harness erases
the members one by one, and they answer meanwhile. A history with such a listing gives this violation and `unexplained_loss`, which fits the length and the last line of the truncated report. So the cause is inferred, and was not seen in a recording.

The check now counts from the time at which the last member was erased. A listing that starts after that, or that the new members may have answered, still makes a stale record a violation.
A product bug is not excluded, since the report showed neither the host's death nor the restore's time.
