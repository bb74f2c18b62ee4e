# The host loop's listings ignore the host's memory

- **Found by** a model-run [audit](../fatal-check-audit.md) of the directory's code. No real host was seen to die of it.
- **Symptom.** A stopping host with 11 MiB left read every usage record of the fleet. The loss check of a finished drain can likewise read every VM's record, as in the API listing that did end a short host.
- **Cause.** Only the API's `StoreClient`s had the `ListingBudget`.
- **Fix.** The host loop's has it too, so such a listing fails with `UNAVAILABLE`, as it does when etcd is silent.
- **Cost.** In a fleet of over 512 hosts, a host that lacks 3 KiB for each above its last 8 MiB cannot record its shutdown until it has them. If it is the opener, the directory's opening waits too.
- **Test.** `test_short_host_refuses_its_own_listing_of_a_large_fleet`.
