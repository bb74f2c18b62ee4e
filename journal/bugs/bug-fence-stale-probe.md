# `host fence` acted on a stale probe

See [bug-fence-guard.md](bug-fence-guard.md).
