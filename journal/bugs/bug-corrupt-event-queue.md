# A guest with a corrupt event queue kept running

**Found by** a model's reading of the code.

**How it showed.** The guest got no more events, and was not crashed as the manual says.

**Cause.** The daemon clamped the queue's size, and checked only the call queue.

**Fix.** It checks both.

**Cost.** None.

**Test.** `test_misbehaving_guests_harm_no_other_and_cannot_delay_a_drain` in `tests/e2e/test_native_guests.py`.
