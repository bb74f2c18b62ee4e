# A fence's write crossed a restore

See [bug-fence-guard.md](bug-fence-guard.md).
