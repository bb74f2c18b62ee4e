# Listing a large fleet ends a full host

- **Found by** reading [the memory account](../memory-account.md).
- **Symptom.** With 12,000 VMs in the fleet, one `ListVms` aborted a host that had 10 MiB left. A metrics scrape and a drain's plan make the same listing.
- **Cause.** A listing read up to 100,000 records in one request, and was charged only once it was a reply.
- **Fix.** The API's and the metrics' listings reserve 3 KiB for each record before they read it (a VM with a short name raised the peak by 1.2 KiB), and a page takes at most half of what is left. Above 512 records, one that does not fit fails with `UNAVAILABLE`, and the client asks another host.
- **Cost.** A host with less than 600 MiB left reads more pages. The host loop's own listings, for its own drain, are not limited.
- **Test.** `test_short_host_refuses_a_listing_that_it_cannot_hold`.
