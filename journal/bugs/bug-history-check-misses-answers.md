# The history check ignored many answers

- **Found by** an independent, model-run review of the checkers.
- **Symptom and cause.** It dropped every listing and `migrate` answer near a restore, and took a `vm list` that failed or hung for an empty one. It had no drain of several hosts, no mixed versions and no killed clients.
- **Fix.** It records each listing, and checks the answers of a restore, which may come at any moment. It kills, pauses and cuts off clients, overlaps drains, and upgrades a cluster of each release.
- **Not fixed.** Its check of P5 exempts a send during two concurrent faults, and fails a run only with `--enforce-latency`.
- **Test.** `test_promises_hold[restores]`, `[clients]` and `[drains]`, `test_upgrade_history.py`, and the bad histories of `test_checks.py` and `test_answer_checks.py`.
