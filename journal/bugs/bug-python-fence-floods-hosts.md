# Python sent one fence to every endpoint

**Found by** reading the client. A fence takes over 8 s, in which the client doubled its copies every 0.5 s, up to 64, and each copy probes the fleet.

**Fix.** At most three copies are open at once, as in the CLI.

**Test.** `test_python_sends_a_slow_fence_to_three_hosts` in `tests/e2e/test_client_retries.py`.
