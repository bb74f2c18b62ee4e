# A large read just after a limit is lowered ends the host

- **Found by** a model-run test of [the check of large replies](bug-large-reply-aborts-host.md).
- **Symptom.** `prlimit` lowered an idle host's `RLIMIT_DATA` to leave 2.5 MiB, and a client at once read 1 MiB. The host ended with `std::bad_alloc`. After a pause of 1.2 s it refused the read instead.
- **Cause.** `HostMemoryAccount::CanAllocate` trusts a measurement for 0.1 to 1 s if it showed 16 MiB to spare, so it did not see the new limit.
- **Fix.** For 1 MiB or more, `CanAllocate` first allocates and frees that size, outside its lock.
- **Cost.** One `malloc` and `free` for each such check. 2,000 pipelined reads of 1 MiB through `cutover guest` took 49.2 s and 9.2 s of the host's CPU, against 49.9 s and 9.1 s before (one run each, side by side on a busy machine).
- **Not covered.** Smaller allocations, and a cgroup's limit, under which `malloc` does not fail, still rely on a measurement that is up to 1 s old.
- **Test.** `LargeAllocationSeesALimitThatWasLoweredSinceTheMeasurement`.
