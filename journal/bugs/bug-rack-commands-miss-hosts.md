# During a recovery, commands for a rack succeeded for a part of it

**Found by** an independent, model-run test of restores.

**How it showed.** Just after etcd had started empty, `host cordon --rack` cordoned a few hosts and exited with 0, and the others admitted VMs. `vm list --rack` omitted VMs, and `host fence NAME` said that no such host exists.

**Cause.** The clients select hosts from `ListHosts`, which answered from a recovering directory without saying so. `migrate --to` had the same "not found".

**Fix.** The request names the hosts that it needs, or asks for all of them, and fails as UNAVAILABLE unless it has them or the directory was open throughout. Both clients and `patch_fleet.py` use that.
A plain `host list` still shows what is known, since an operator needs it to end the recovery.

**Cost.** Two fields of `ListHostsRequest`. `--rack` is unavailable during a recovery, and otherwise takes two more reads.

**Test.** `test_recovering_directory_omits_and_denies_no_host`.
