# Commands ignored errors on standard output

**Found by** an independent, model-run test of the clients.

**Symptom.** With its output on a full disk or a closed pipe, `cutover guest` cleared notifications, wrote nothing and exited with 0. `vm list`, `vm
console` and the other commands exited with 0 too.

**Cause.** Nothing checked the stream's state. `cutover guest` also confirmed replies before it wrote them.

**Fix.** Every command checks its output before it starts and before it exits. `cutover guest` and `vm console` check after each write, and `cutover
guest` confirms only after that, so [its ports become pending again](bug-dead-client-takes-notification.md).

**Cost.** A command whose output fails exits with 1, although its change may have been made.

**Test.** `test_command_fails_if_it_cannot_write` and `test_client_that_dies_of_sigpipe_keeps_no_notification` in `tests/e2e/test_dead_clients.py`.
