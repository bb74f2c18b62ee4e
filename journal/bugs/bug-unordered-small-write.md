# A write of 508 bytes was not copied in ascending order

**Found by** an independent, model-run test of native guests.

**How it showed.** The granter saw a new last word before older ones had changed.

**Cause.** The SDK and the daemon copied word by word only if the size was a multiple of 8.

**Fix.** Both copy the aligned words of any access of up to 512 bytes in order, and its other bytes apart.

**Cost.** The same-host path needs a program to be linked again.

**Test.** `test_writes_keep_their_order` in `tests/e2e/test_native_calls.py`.
