# Open: no test on real processes fails on P5

- **Found by** an independent, model-run review of the tests.
- **Cause.** The end-to-end tests accept exit status 3, since a loaded machine can cause a high latency. Only the simulator's tests enforce the bound.
- **Fixed** from the same review: [the count for P1](bug-notification-count-offset.md), and the missing test of the clock at registration (`WaitForTheRepairDoesNotDependOnTheClockOffset`).
- **Test.** None.
