# Open API connections kept their access after their CA was removed

**Found by** an independent, model-run test of clients.

**How it showed.** 30 s after the removal, an operator of that CA read guest memory and destroyed a VM.

**Cause.** The server cached each verified certificate until its expiry, and never checked a call in progress again.

**Fix.** When the CA list changes, the server clears the cache, and verifies the client of every admitted call, including one whose request
has yet to arrive. It ends those that fail with UNAVAILABLE, because they may have taken effect. The connection stays open, and each new
call on it is refused.

**Cost.** One verification for each client after a change of the CA list.

**Test.** `test_removed_ca_ends_calls_in_progress_and_refuses_new_ones` in `tests/e2e/test_certificate_expiry.py`.
