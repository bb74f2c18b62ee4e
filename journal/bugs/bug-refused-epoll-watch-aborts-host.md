# A watch that the kernel refused aborted the host

**Found by** an independent, model-run review of the code.

**Symptom.** It was found by reading, and not shown on real processes.

**Cause.** A fatal check covered `epoll_ctl`, which fails at `fs.epoll.max_user_watches` or without kernel memory.

**Fix.** The loop tries again every 10 ms.

**Test.** `RetriesAWatchThatTheKernelRefused` in `src/io/event_loop/event_loop_test.cc`.
