# An old host served a fence although a new one answered

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** During an upgrade, a firewall dropped the TCP traffic of a rack of 24 upgraded hosts. `host fence` then went to a 0.5.0 host, which
  fenced a host that was acknowledging writes over UDP.
- **Cause.** The CLI gave all hosts of the newest version 5 s together, and called one more each 250 ms. It so reached 20 of them, and took the
  timeout for "none answers". Both clients also took a refusal for silence.
- **Fix.** Each host of a version gets its own 5 s. An older version serves the fence only if no newer host answers at all.
- **Test.** `test_fence_is_served_by_the_newest_version` in `tests/e2e/test_upgrade_fence.py`.
