# The directory never opened if an old host reached a rebuilt etcd late

**Found by** a review of the hosts' reports, before any release had them, and then shown on real processes.

**How it showed.** etcd started empty while a host of 0.5.0 was cut off. A new host with a link to it wrote a stub of its record. The old host returned and repaired its VMs' records, but the directory went on waiting for its report.

**Cause.** An old host replaces its record only if that is missing or has a lower incarnation, and a stub looks like the record of a host that reports.

**Fix.** A stub is stored with the incarnation before its own. New builds add 1 when they read it. An old host replaces it, [after 15 s](bug-stub-reads-as-fenced.md).

**Test.** `test_released_host_replaces_the_stub_that_a_peer_wrote`.
