# A native guest above RLIMIT_FSIZE killed its host

**Found by** an independent, model-run review of the code.

**Symptom.** One `migrate` of a 2 GiB native guest killed three destinations in turn, each of which had a file size limit of 1 GiB.

**Cause.** A native guest's memory is a memfd, and `ftruncate` above the limit raises `SIGXFSZ`. The native reserve and the logs could raise it too.

**Fix.** The daemon ignores the signal, so each of those calls fails with `EFBIG`. The refusal names `RLIMIT_FSIZE`. It has no cost.

**Test.** `test_host_refuses_a_native_guest_above_its_file_size_limit` in `tests/e2e/test_resource_limits.py`.
