# A host's write of its own record crossed a second restore

See [bug-write-crosses-restore.md](bug-write-crosses-restore.md).
