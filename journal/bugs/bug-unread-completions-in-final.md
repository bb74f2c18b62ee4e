# A native guest's unread completions all travelled after the cut

**Found by** independent, model-run tests of native guests and of handoffs.

**How it showed.** A guest that started 120 page reads from each of 200 peers and then slept had a FINAL of 98 MB, and a peer waited 0.7 s.
With 600 peers the attempt ran rounds for ever.

**Cause.** The events that do not fit the guest's queue were bounded only for each peer, and only FINAL carried them. The allowance for that
ends at 256 MiB.

**Fix.** Each round carries the next 1 MiB of them, and says how much of the earlier part is still unread. A bound on all of a guest's reads
was rejected, because stalled peers would use it up.

**Cost.** A new flag in ACCEPT. A destination of version 0.5 still gets them in FINAL.

**Test.** `test_unread_completions_move_before_the_cut` in `tests/e2e/test_native_calls.py`, and `GuestQueuesTest`.
