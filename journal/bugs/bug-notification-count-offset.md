# The notification count could miss a loss that another peer offset

- **Found by** a reading of the checkers.
- **Symptom.** With a native target, or a kill that the scenario had not planned, a lost peer's unacknowledged notifications could make up for another
  peer's lost one.
- **Cause.** Only planned kills made the workload count by channel, and a native guest's events carried only the sum of its ports' counts.
- **Fix.** Every run that may lose a VM counts for each pair of VMs, and each event carries its own port's count. [The
  evidence](../notification-evidence.md) says why the count from a lost sender stays a lower bound.
- **Test.** `NotificationCountTest` in `src/testbed/verify/checkers_test.cc`.
