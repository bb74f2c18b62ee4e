# A same-host write overtook earlier calls

**Found by** an independent, model-run test of native guests.

**How it showed.** A server saw the write that followed a bind, notified the port, and got `CUTOVER_PORT_NOT_BOUND`.

**Cause.** The SDK and the daemon each took the direct path unless an earlier grant access was unfinished, and ignored the other kinds of
call.

**Fix.** Both take it only if no call to that VM is unfinished. A rebind counts for the VM that gets its close too.

**Cost.** An access that follows a notification before its acknowledgment goes through the daemon. The SDK's half needs a program to be
linked again.

**Test.** `test_writes_keep_their_order` in `tests/e2e/test_native_calls.py`.
