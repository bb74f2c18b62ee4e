# A fence's write crossed a restore

See [bug-fence-guard.md](bug-fence-guard.md) for the first fix, and [bug-write-crosses-restore.md](bug-write-crosses-restore.md) for the second.
