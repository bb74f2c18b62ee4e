# A refused registration crossed a restore

See [bug-write-crosses-restore.md](bug-write-crosses-restore.md).
