# Python could not find a VM behind silent endpoints

**Found by** an independent, model-run test of the clients.

**Symptom.** With 16 silent endpoints before the live ones, `open_guest` failed after 36 s.

**Cause.** A search's timeout was shorter than the delay before the next endpoint was called, and the fallback asked every endpoint in turn.

**Fix.** That delay is at most a quarter of the timeout, and up to 64 hosts are asked at once.

**Cost.** None.

**Test.** `test_python_client_finds_a_vm_behind_many_silent_endpoints` in `tests/e2e/test_silent_endpoints.py`.
