# A host without a free descriptor evicts no API connection

- **Found by** an independent, model-run test of [the eviction of connections](bug-small-clients-abort-full-host.md), as a suspicion.
- **Symptom.** With an `RLIMIT_NOFILE` of 100, 120 waiting clients and arrivals from three hosts, each further arrival failed with "cannot read /proc/self/statm: Too many open files", and each create timed out.
- **Cause.** Peers took the descriptors that API connections must leave. The host evicted only for a connection that it had accepted, and `accept4` now failed. A reset needs a descriptor too.
- **Fix.** While fewer than 4 descriptors are free, a new connection makes the host evict others, down to 8. It keeps a spare descriptor for the reset.
- **Cost.** One descriptor, and four system calls for each connection. Only a new API connection starts an eviction, so an arrival can still be refused for lack of descriptors.
- **Test.** `test_host_without_a_free_descriptor_evicts_connections_and_admits_a_vm`.
