# The status blamed the directory for a frozen mapper

**Found by** an independent, model-run test of native guests.

**How it showed.** With a healthy etcd, a granter was "waiting for the directory before the cut" for as long as its mapper was frozen.

**Cause.** That was the text for every blocked cut that did not wait for a connection.

**Fix.** The status names the mapping, a pause in progress, pipelined calls and the host's other handoffs.

**Cost.** None.

**Test.** `test_drain_status_names_a_frozen_mapper` in `tests/e2e/test_native_faults.py`.

The granter [no longer waits](bug-frozen-mapper-blocks-granter.md).
