# Parallel drains ended with an unknown result

**Found by** an independent, model-run test of the clients.

**Symptom.** Of 40 `drain` commands that began together in a fleet of 80 hosts on three cores, 25 ended with "the command's writes conflicted". With three endpoints in `client.toml`, none did.

**Cause.** Starts conflict on the next drain id, which makes each plan see the others' hosts. Each loser reads the whole fleet again, so the work grows with the square of the running copies.
The clients multiplied those: a slow command went to another endpoint every 250 ms, and in Python to twice as many every 500 ms.

**Attempts.** A limit of three connected hosts for each command left 0, 9 and 15 of the 40 unknown in three runs, which saturated the cores. It was undone, because it [failed commands when a rack hung](bug-command-stops-at-three-hung-hosts.md).
With that limit, a random delay that grows after each conflict did not help (21 and 22).

**Open.** Such a command is safe to repeat, and one `drain` with many hosts has no conflict. A fix would queue the starts, or let a loser reuse its reads.

**Test.** `ManyStartsOutlastTheTimeoutOnASlowDirectory`.
