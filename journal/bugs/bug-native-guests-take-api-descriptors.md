# Native guests took the API's descriptors

**Found by** an independent, model-run stress test.

**Symptom.** With 27 native guests under an `RLIMIT_NOFILE` of 256, a host closed API connections, so no command could remove a guest.

**Cause.** The API left a quarter of the descriptors to others, but admission left none to the API.

**Fix.** A host admits one native guest, which keeps six descriptors, for each 12 above the first 64.

**Cost.** 80 native guests under a limit of 1,024, and 5,456 under the package's.

**Test.** `test_native_guests_leave_descriptors_for_the_api` in `tests/e2e/test_resource_limits.py`.
