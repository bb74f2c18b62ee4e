# A failed `io_uring_enter` or `splice` aborts a host

- **Found by** a model-run audit of the daemon's fatal checks.
- **Symptom.** With `channel.transport` set to io_uring, the third batch after failed submissions aborted the host. So did a failure to empty the page pipe.
- **Cause.** Requests that the kernel had not taken stayed in the ring until it was full, and pointed to freed messages. The pipe's `splice` to `/dev/null` was in a `CUTOVER_CHECK`.
- **Fix.** Such requests become no-ops, so their datagrams are lost and repeated. A pipe that cannot be emptied is replaced.
- **Test.** `ResourceFailureTest`, with seccomp filters.
