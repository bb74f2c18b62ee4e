# A second daemon of 0.5.0 fenced an upgraded host after a restore

- **Found by** an independent, model-run test of the delayed host records.
- **Symptom.** A host was upgraded after the backup. After the restore, a 0.5.0 daemon of its name started on the same machine, with other addresses
  for etcd, and fenced it after 8 s. Its VM was lost.
- **Cause.** In a mixed fleet the live host delays its own record for 15 s. The mark that it writes meanwhile left the dead predecessor's process in
  the record, and 0.5.0 does not know the mark.
- **Fix.** The mark also replaces the process with the later incarnation's, as 0.5.0 did, so the old daemon has no proof of a death. A host's own mark
  overrides that of another host, which may know only an earlier successor.
- **Cost.** At most one more write for each such host.
- **Tests.** `test_released_daemon_does_not_fence_an_upgraded_host` and `MarkOfADelayedRecordHasTheProcessOfTheLatestIncarnation`.
