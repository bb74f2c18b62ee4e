# `patch_fleet.py` failed while its endpoints rebooted

- **Found by** an independent, model-run test of the clients.
- **Symptom.** All endpoints were in one rack, and rebooted for 45 s. The script exited with 1 and left that rack cordoned, and each repeat did the same.
- **Cause.** Its reads of hosts, VMs and the drain gave up after the client's timeout of 30 s, although it had taken the endpoints down itself.
- **Fix.** Each read that can overlap a reboot is repeated for `--reboot-timeout`. A host is asked whether it is safe only once an endpoint answers.
- **Test.** `test_reboot_outlasts_an_outage_of_every_endpoint`.
