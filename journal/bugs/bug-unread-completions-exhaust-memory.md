# A native guest's unread completions could exhaust its host's memory

**Found by** a model's reading of the code, during the fix of [their migration](bug-unread-completions-in-final.md).

**How it showed.** A guest started 120 page reads from each of 20 peers while their host was paused, and read no event. Its own host, with
12 MiB to spare, aborted.

**Cause.** Reads are bounded only for each peer, and nothing charged their results when they arrived.

**Fix.** Once the backlog exceeds the size of the guest's queue, further results are charged to the host's memory account. A frame whose
results it refuses is dropped, and the peer repeats it. A destination counts the backlog too.

**Cost.** On a host that is short of memory, the calls of a guest that reads no events wait until it does.

**Test.** `test_unread_completions_leave_the_host_its_memory` in `tests/e2e/test_native_calls.py`.
