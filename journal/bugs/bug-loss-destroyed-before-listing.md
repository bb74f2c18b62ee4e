# The history check destroyed a lost VM before it had listed it

- **Found by** a run of every check, in which `test_promises_hold[losses]` reported `wrong_drain_losses`.
- **Symptom.** A drain reported a lost VM that no listing in the history showed as lost.
- **Cause.** The test was wrong. The VM was lost, but `kill_a_side_of_a_drain` destroyed it as soon as the drain had ended. On busy cores no listing fell in between.
- **Fix.** The procedure waits for a listing that begins after the drain has ended and holds both VMs, in whatever state. The check is unchanged, so a loss that this listing does not show still fails it.
- **Test.** `tests/history/check_history.py --duration 0 --hosts 4 --vms 4 --procedures kill_a_side_of_a_drain --procedure-rounds 6`, on two busy cores.
