# A refused native guest took a host's last memory

**Found by** an independent, model-run check of client histories, whose `guards` mix failed now and then.

**Symptom.** A host with 16 MiB left under `RLIMIT_DATA` refused its first native guest, and aborted at the next growth of its heap.

**Cause.** `LinuxPlatform` started its two threads before the memory check. Their stacks took 8 MiB each, for good. The prefault thread had no check either.

**Fix.** `StartThreadWithinLimits` starts each optional thread, and only if its real stack and heap leave the headroom.

**Cost.** A host needs about 84 MiB free under `RLIMIT_DATA`, and 208 MiB under `RLIMIT_AS`, for its first native guest.

**Test.** `test_refused_native_guest_leaves_the_host_its_memory` in `tests/e2e/test_resource_limits.py`.
