# Each poll of a console copied all of the VM's tables

**Found by** an independent, model-run stress test.

**How it showed.** Following a guest with 1,048,575 grants delayed the other VMs of its host by 1.6 s.

**Cause.** `ReadConsole` and `ListChannels` used the checkers' inspection, which copies every table on the host's loop.

**Fix.** Both read the VM in place.

**Cost.** None.

**Test.** `test_console_and_channels_cost_the_same_with_a_full_grant_table` in `tests/e2e/test_native_guests.py`.
