# `drain` exited with 0 while one of its hosts ran a VM

Found by independent, model-run tests of the operator's tools and of restores. Each case loses VMs in `cutover drain ... && reboot`.

| how it showed | cause | fix |
| --- | --- | --- |
| One host of a rack was uncordoned while the others still drained | The drain keeps a host as `drained`, and the CLI looked only at that | At the end the CLI requires that each host is safe to reboot now, or fenced |
| After a restore, `drain` joined the backup's completed drain | The stored result overrode the hosts' reports | A result is dropped when one of its hosts reports a VM |
| The same, with the host cut off from etcd | The backup's usage record passed for the host's word | Each start or join stores the generation that it wrote, and only a report under that shows `drained` or `safe_to_reboot` |
| `--rack 010` drained rack 8 | CLI11 converts with base 0 | [Decimal options](bug-cli-conversions.md) |

A host that was restarted and then uncordoned fails the command too. An exception for it was considered, for operators who return hosts to service
one by one. But it cannot be told from another operator's repair, after which the rack's reboot would lose VMs.

Cost: a new `drain` of a host that is drained and powered off waits until it starts or is fenced, unless it exited on SIGTERM. Such a host has said that
it will hold no VM again, and could never confirm.

Tests: `test_drain_fails_if_a_drained_host_has_returned_to_service`, and the two tests of backups in `drain_answer_test.cc`.

The stored word of a host that has exited could still come from a backup. So the CLI finally asks each host itself, and fails if one answers that it has a VM
or no cordon (`test_host_that_answers_with_a_vm_overrides_the_directory`). A host that is off costs a second. `patch_fleet.py` asks
before each reboot. A model-run test of these fixes showed that case on real processes (`test_restore_drained_hosts.py`).

That test also found that a usage record can reach a restored etcd before its host's own record. It then confirmed the command, but its VMs were ignored, since
it was from another incarnation. Such a record now overrides the backup's result and its fence (`ReportOfAnIncarnationThatTheBackupLacksOverridesTheBackup`).

Until a host had reached a restored etcd, `drain status` still showed what the backup said of it. [That fix](bug-backup-says-safe-to-reboot.md) needed generations.
