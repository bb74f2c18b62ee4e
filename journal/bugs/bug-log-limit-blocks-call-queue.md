# The limit on unexported logs held a native guest's whole call queue

- **Found by** an independent, model-run test of [the fix for a guest's own logs](bug-own-writes-grow-final.md).
- **Symptom.** While a guest that streamed writes to 32 peers moved over 100 Mbit/s, its notifications to a quiet peer waited 0.6 to 0.8 s. In 0.5.0 they waited 1.5 s, in the blackout.
- **Cause.** The limit is below the SDK's own, so the SDK accepted a call that the stream refused. That call stayed at the head of the guest's one queue until its stream was exported again.
- **Fix.** A native guest's stream at its limit accepts calls and stops transmitting. Completions then stop, and the SDK refuses calls to that VM alone once it has 512 KiB of them.
  Images of 0.5.0 need no relink. The limit also began only once FINAL's allowance had doubled up to the logs' size, which in one run took over 55 s. `LogConvergence` now
  lowers it after each pass without progress, and that guest moves in about 10 s.
- **Rejected.** A lower limit in the SDK would refuse calls that `cutover.h` says are accepted, and the block backend does not check for that. Calls that the daemon set aside would
  have to move with the guest, just like the logs.
- **Cost.** The calls of a stream [whose receiver is slow](bug-paced-streams-wait-for-pages.md) wait in its log, which can take seconds on a slow link. Before, all calls did.
- **Test.** `tests/e2e/test_native_slow_links.py`, and `src/testbed/simulator/log_pacing_test.cc`.
