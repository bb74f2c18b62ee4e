# `drain resume` through a 0.4.0 host removes an expired deadline

- **Found by** an independent, model-run review of version 0.5.0, as a suspicion, and then reproduced.
- **Symptom.** The drain continues with no deadline, unless `--deadline` is passed again.
- **Cause.** The 0.4.0 host serves the command with its own code.
- **Not fixed.** No fix was attempted. The status lacks the deadline's duration, so the client cannot pass it, and a fleet of only old hosts has no newer endpoint.
- **Obsolete.** 0.7.0 refuses hosts before 0.6.0, and the test went with that support.
