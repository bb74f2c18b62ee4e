# A dashboard's read hid a loss from the repeated drain

**Found by** an independent, model-run test of the clients.

**Symptom.** A drain lost a VM while no command waited for it. After any `drain list`, also with a reader's certificate, the repeated `drain` started a new drain and exited with 0.

**Cause.** A drain with a loss stays joinable until its result has been read, and every read counted.

**Fix.** Only the poll of an operator who waits for that drain counts: `drain` without `--detach`, or `watch_drain`. A second model-run test showed that a poll may be executed after its client has died,
so the clients now send one more request once they have reported the loss, and their polls set `keep_losses_unread`. A poll of an older client still counts.

**Cost.** After `drain status` has shown a loss, the next `drain` still fails once. So it does after a caller has left `watch_drain` at `has_ended`, and that is intended:
a generator gets the same `GeneratorExit` for a `break` as for an exception in the loop, after which the loss must be reported again. The repeated report is true, and an uncordon ends it.

**Test.** `test_only_a_waiting_operator_ends_the_report_of_a_loss` in `tests/e2e/test_drain_losses.py`.
