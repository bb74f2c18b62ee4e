# The fence of a rack overloaded etcd, and had no result

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** With every host as an endpoint, `host fence` of 16 to 40 hosts starved etcd on three cores, and every result was unknown.
- **Cause.** The CLI sends an unanswered call to one more endpoint each 250 ms. A fence takes 8 s, so 32 hosts served each one, and each asked 64
  witnesses a second.
- **Fix.** The CLI sends a fence to the endpoint that has just answered and to at most two others. The Python client still uses all endpoints, but
  fences one host at a time.
- **Test.** `test_few_hosts_serve_one_fence` in `tests/e2e/test_fence_guard.py`.
