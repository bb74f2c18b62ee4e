# After an upgrade, `drain report` showed "0/0 VMs moved"

- **Found by** an independent, model-run test of version 0.5.0.
- **Symptom.** A fleet was upgraded rack by rack from 0.4.0 to 0.5.0, and the reports of those drains then counted no VM.
- **Cause.** The counts came from a host's last report, which its next incarnation overwrites.
- **Fix.** A drain whose host has no manifest is counted from its plan and the VMs' histories. That holds also for a drain that a release started.
- **Test.** `test_report_of_an_old_drain_outlasts_the_upgrade`, which fails on 0.5.0.
