# Two kinds of guest were admitted into the same memory

**Found by** an independent, model-run review of the code.

**Symptom.** A host in a cgroup of 512 MiB admitted an API guest and a native guest of 320 MiB each, and the kernel killed it.

**Cause.** Each allocator counted the unwritten pages of only its own guests.

**Fix.** [The account](../memory-account.md) knows both kinds, and both allocators ask it.

**Test.** `test_admission_counts_the_unwritten_pages_of_both_kinds_of_guest` in `tests/e2e/test_host_memory.py`.
