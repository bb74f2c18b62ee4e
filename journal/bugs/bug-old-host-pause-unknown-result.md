# `drain pause` through a 0.4.0 host has an unknown result

- **Found by** an independent, model-run review of version 0.5.0, as a suspicion, and then reproduced.
- **Symptom.** If a host that has already been drained is off, the command reports an unknown result.
- **Cause.** The 0.4.0 host serves the command with its own code.
- **Not fixed.** No fix was attempted. A fleet of only old hosts has no newer endpoint.
- **Obsolete.** 0.7.0 refuses hosts before 0.6.0, and the test went with that support.
