# Open: five native moves into a host that was short of memory hung for 185 s

- **Found** once. It left no log.
- **Cause.** Unknown. [Five moves hang in the same way](../native-guests.md) if the destination cannot create the thread that starts runners.
- **Fix.** The wait for a runner has a deadline. Since then, 28 rounds of five such moves each ended within 0.5 s.
- **Test.** None shows the original hang.
