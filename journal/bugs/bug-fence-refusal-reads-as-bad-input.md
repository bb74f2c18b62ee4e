# A fence that crossed a restore exited with 2

**Found** in a script of an independent, model-run test of restores.

**Symptom.** `host fence` was refused because the directory's generation had changed, and exited with the status for bad input.

**Cause.** Other commands issue themselves again after `OUT_OF_RANGE`. A fence does not, since the incarnation that it has checked may be outdated, and passed the code on.

**Fix.** The client converts it to `FAILED_PRECONDITION`, so the status is 1.

**Test.** `test_fence_of_another_generation_is_not_bad_input`.
