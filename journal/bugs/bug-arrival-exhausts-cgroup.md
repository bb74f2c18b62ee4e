# A destination copied on after its memory had become short

**Found by** an independent, model-run test of handoffs.

**Symptom.** Another process took 160 MiB of a cgroup just after its host had admitted a VM. The copy went on for 15 s, until the kernel killed the host.

**Cause.** The limits were checked once, at the reservation.

**Fix.** Every 100 ms of a copy, the destination asks [the account](../memory-account.md) whether all guests still fit, and otherwise rejects the attempt.

**Test.** `test_destination_rejects_an_arrival_for_which_its_cgroup_no_longer_has_room` in `tests/e2e/test_host_memory.py`. `test_pages_that_have_arrived_count_once` guards against false rejections.
