# A VM's send logs all left in one state

- **Found by** an independent, model-run test of the core.
- **Symptom.** Moving a backend with full logs toward 400 peers on a paused host stalled a healthy peer for 1.7 s.
- **Cause.** Tables left in parts, but every changed stream went into one state, which each host's loop encoded or imported in one step.
- **Fix.** An export stops after 1 MiB of logs, and the next starts where it stopped. The cut waits until every stream has left once, and until no log
  toward a silent host is left over. It does not wait for the logs toward hosts that answer, since busy ones may never fit one export.
- **Cost.** One more round for each mebibyte of logs.
- **Test.** `src/testbed/simulator/full_send_logs_test.cc`.
