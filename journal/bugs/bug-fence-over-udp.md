# `host fence` accepted a host that answered over UDP

See [bug-fence-guard.md](bug-fence-guard.md).
