# Commands took a delayed record for the current one

- **Found by** an independent, model-run test of the fixes to restores, before any release had them.
- **Symptom.** A host had restarted since the backup. For 6 s after the restore, or 15 s in a mixed fleet, a drain of it reported the loss of a VM that had been
  destroyed earlier, or exited with 0 although the host died with a VM. `migrate --to` it failed, and `migrate` and a dry run said that every other host was cordoned or fenced.
- **Cause.** The host's [record is delayed](bug-old-host-joins-open-generation.md), but it writes its usage at once, which counted as its report. Commands then used the backup's incarnation.
- **Fix.** A record is delayed if the usage is of a later incarnation, or if it has a successor's mark during a recovery. The mark alone would not do, since nothing orders it before the usage.
  Such a host counts as not reported, and is no destination. A migration to it is UNAVAILABLE, as are a migration and a dry run that find no other destination. The list of hosts counts the VMs in its usage.
- **Cost.** Those commands wait for the record. In a mixed fleet that can outlast a client's retries, and the command must be repeated.
  A drain of another host starts at once, with a plan that lacks the host.
- **Tests.** `test_restore_delayed_records.py`, `test_upgrade_restore_delayed_records.py` and `DelayedRecordTest`.
