# `host fence` printed `"fenced": false`, and then applied

**Found by** an independent, model-run test of etcd's faults.

**Symptom.** At etcd's quota the command failed as if for good. The host was fenced when the operator disarmed the alarm a moment later.

**Cause.** The CLI passed UNAVAILABLE on as a plain failure, while hosts still retried the write.

**Fix.** It says "the result is unknown", as the other commands do, and prints `"fenced": null`.

**Test.** `test_fence_at_the_quota_reports_an_unknown_result`.
