# A large request ends a host whose limit has just fallen

- **Found by** one failure of `test_full_host_survives_a_flood[short_fields]` on busy cores, which 38 further runs did not repeat.
- **Symptom.** The host died with `std::bad_alloc` while it parsed a request of 3 MB with 1.5 million fields.
- **Cause.** [The account](../memory-account.md) trusted a measurement for 100 ms, or up to 1 s if measuring was slow, for any amount that it showed as free. The test lowers `RLIMIT_DATA` just after
  a call, so a charge of 366 MiB could pass against the measurement from before the limit. The same holds for a cgroup's limit, and for memory that another process takes. The estimate of the parsed size was sufficient.
- **Fix.** The account reads the limits again before it grants more than 16 MiB since the last reading, in one charge or in many. It takes a new measurement if more memory has gone than it has charged.
- **Cost.** One reading of `/proc` and the cgroups' files for each 16 MiB that is charged, which may be on the host loop. Not benchmarked.
- **Limit.** A limit that falls between a charge and its allocation is still missed. So is one that falls within a measurement's lifetime before a listing, which is sized by the measurement and makes no charge.
- **Tests.** `test_large_request_is_refused_just_after_a_limit_is_lowered`, and the two `HostMemoryAccountTest` cases that end in `TakenSinceTheMeasurement`.
