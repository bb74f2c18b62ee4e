# After a restore, a host that restarted on its own machine never registered

**Found by** an independent, model-run review.

**Symptom.** A rack lost power together with etcd, which was restored. One host then waited for a fence of its predecessor, and the directory stayed recovering.

**Cause.** A survivor had a link to that predecessor and no copy of its record, so it wrote a stub. A stub had no process identity, which the proof of a death needs.

| option | verdict |
| --- | --- |
| Take the bound peer address as the proof | Unsafe: a replacement machine may have the address of a host that is only cut off |
| Keep the last identity in a local file | The daemon has no state directory, and a reinstalled machine has no file |
| Read the record of each peer host from etcd | A read for each pair of hosts, and none in the first moments of a link |
| Send the identity in the hello of each session | Chosen. About 130 bytes in each handshake, and for each peer host |

The rule of the proof is unchanged. A host that knows the identity also adds it to another host's stub.

**Limit.** A host of 0.6.0 sends none and writes none, and a link that never had a session has none. Such a stub needs `host fence`, which the daemon's log says.

**Tests.** `test_host_replaces_the_stub_of_its_dead_predecessor` and `SuccessorProvesAStubDeadByTheProcessThatAnyPeerKnows`.
