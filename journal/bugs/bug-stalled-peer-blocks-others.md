# A stalled peer blocked calls to another VM

**Found by** an independent, model-run test of native guests.

**How it showed.** While one host was paused, a guest's calls to a VM on a healthy host got `CUTOVER_WOULD_BLOCK`.

**Cause.** The SDK counted unfinished bytes by VM id modulo 8,192.

**Fix.** A hash table has one account for each VM with an unfinished call, up to 8,192, which is also the limit on a guest's streams.

**Cost.** 68 KiB more of a guest's address space. A program needs to be linked again.

**Test.** `test_stalled_peer_blocks_no_call_to_another_vm` in `tests/e2e/test_native_calls.py`.
