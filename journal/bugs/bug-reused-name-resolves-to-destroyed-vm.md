# A reused name resolved to its destroyed VM

**Found by** an independent, model-run test of the clients.

**Symptom.** `disk` was destroyed and created again. While etcd paused for 300 ms, `allocate_port` and `grant` for it succeeded, and the new VM could
neither bind nor map.

**Cause.** After 50 ms without an answer from etcd, the host used the id that it remembered for the name. A destruction is announced only to the VM's
own peers, and the caller was not yet one.

**Fix.** The remembered id counts only once the VM's host has answered a new probe, over the channel transport, that it runs the VM. Otherwise the
call waits for etcd.

**Cost.** While etcd is slow or down, a call that names a VM takes one more round trip. It waits for etcd if that VM's host is unreachable or older
than 0.6.0. The transport has two new control messages.

**Test.** `tests/e2e/test_guest_names.py`.
