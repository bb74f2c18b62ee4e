# `cutover guest` ignored errors on its input

**Found by** an independent, model-run test of the clients.

**Symptom.** With standard input closed it hung, and after a read error it exited with 0.

**Cause.** A library's descriptor took the number 0, and any read error counted as the end of the input.

**Fix.** A closed input or a read error ends `cutover guest` with 1, once the complete lines are answered.

**Cost.** None.

**Test.** `test_guest_fails_if_it_cannot_read` in `tests/e2e/test_dead_clients.py`.
