# A dry run said "fits" for drains that could not end in time

**Found by** an independent, model-run test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| The only destination refused every native guest, or all beyond 80 | The plan knew nothing of its `RLIMIT_NOFILE`, its `RLIMIT_FSIZE` or a sandbox without userfaultfd | Each host publishes how many more native guests it admits, and the size of the largest |
| "0 VMs in about 0 s" for a running drain that needed a minute | VMs in flight need no placement, so the estimate left them out too | It adds the bytes that each source has left of them |
| `patch_fleet.py` ended with an `IndexError` | A plan that misses an inherited deadline has no blocker | It names the deadline |

**Cost.** Two optional fields in a host's usage. A limit that is changed on a running host counts from its next change of usage.

**Tests.** `tests/e2e/test_drain_limits.py`, `CountsTheTimeOfVmsInFlight` and `test_example_names_the_deadline_of_an_earlier_drain`.
