# A full host stays short of memory after a flood

- **Found by** measuring [the memory account](../memory-account.md) under floods of requests.
- **Symptom.** Under `RLIMIT_DATA`, a host that had survived a flood refused large calls, and a VM that had fitted before, until another VM left.
- **Cause.** An rlimit counts freed heap. glibc never makes a thread's arena smaller, and one live block at its top keeps the main one from shrinking. Floods also went on to 7 MiB, at 30 MiB/s.
- **Fix.** A host that starts under an rlimit uses one arena, whose freed memory any thread can reuse. That stands for up to three quarters of a margin, and never for the allocation itself, since it may be fragmented.
  Below 32 MiB, incomplete requests share 4 MiB, and only the connection that has received most goes on beyond that.
- **Cost.** See [the same arena](bug-small-clients-abort-full-host.md). A host that gets its first rlimit while it runs keeps its arenas, and its freed heap still counts.
- **Test.** `test_full_host_admits_a_vm_again_after_a_flood`.
