# A host's core dump held guest memory

**Found by** an independent, model-run review of the code.

**Symptom.** After an 8 MiB VM had left, the mappings that a dump includes still held megabytes of its contents.

**Cause.** Only the guest's own mapping was excluded. Requests, send logs and TLS buffers hold copies in the heap.

**Fix.** The daemon sets its `coredump_filter` to 0. `RLIMIT_CORE` does not bind a dump that is piped to a program, and the buffers of gRPC and OpenSSL cannot be cleared from outside.

**Cost.** A dump has registers but no stack. An operator can set the filter of a running host again.

**Test.** `test_core_dump_of_a_host_holds_no_memory` in `tests/e2e/test_api_security.py`.
