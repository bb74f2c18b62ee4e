# cutover_wait_until missed the end of a same-host access

**Found by** an independent, model-run test of native guests.

**How it showed.** An event loop that worked across hosts hung for good once it had moved to its granter's host.

**Cause.** Only events from the daemon ended the wait, and a direct access has none.

**Fix.** Every end of a request goes through one function, which marks the event. `CUTOVER_WOULD_BLOCK` does not, or a retry loop would
spin. A write of 0 bytes now goes to the daemon, because on one host it succeeded on a read-only page.

**Cost.** A program needs to be linked again.

**Test.** `test_direct_access_ends_a_wait` and `test_results_are_the_same_on_one_host_on_two_and_while_moving` in
`tests/e2e/test_native_calls.py`.
