# A host on loopback registered before the repair

See [bug-write-crosses-restore.md](bug-write-crosses-restore.md).
