# Many attempts failed in a row after the path MTU fell

- **Found by** an independent, model-run test of the core, which saw 11 failures.
- **Cause.** Page connections keep the segment size of their handshake. An attempt ends with its first failed connection, and only that one was closed, so each of the others failed a later attempt.
- **Fix.** When an established connection fails with batches pending, all connections to that destination are closed.
- **Cost.** The other attempts toward that destination end too, and the next repeats the handshakes. The first attempt after the change still fails, after 4 s.
- **Test.** `test_decrease_of_the_path_mtu_fails_only_one_attempt` in `tests/e2e/test_path_faults.py`.
