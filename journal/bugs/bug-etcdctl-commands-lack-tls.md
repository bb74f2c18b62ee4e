# The manual's etcdctl commands failed on a deployed cluster

**Found by** an independent, model-run review of the manual.

**How it showed.** On the cluster of the deployment guide, `etcdctl member list`, `compact`, `defrag` and `alarm disarm`
timed out as written, and `snapshot save` hung.

**Cause.** The commands named no endpoint and no certificate, and a deployed member accepts only TLS at its own address.
No test ran them there. The manual also defragmented only one member, and named no user for the restore.

**Fix.** docs/directory.md prepares a shell from the member's own settings, and every procedure refers to it.
The restore runs as the service's user, and `defrag` covers the cluster. There is no cost.

**Test.** `tests/e2e/test_etcd_procedures.py` takes the commands from the manual and runs them on the guide's cluster.
It replaces `sudo` and systemd, so it does not check the files' owners.
