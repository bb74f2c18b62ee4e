# Commands failed on a non-blocking standard output

**Found by** an independent, model-run test of the clients.

**Symptom.** `cutover guest` exited with 1 when its output was a full pipe with `O_NONBLOCK`, which any process that shares the pipe can set. Every other command truncated its output or its errors likewise,
and a host without `audit_file` would have dropped audit lines. Standard input was already polled.

**Cause.** `EAGAIN` counted as a failed write.

**Fix.** `WriteText` polls the descriptor and continues. The CLI's streams and the audit log write through it. The host's own log may drop lines, and is unchanged.

**Tests.** `tests/e2e/test_nonblocking_streams.py`.
