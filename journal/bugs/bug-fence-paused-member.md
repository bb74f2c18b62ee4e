# The challenge missed a host whose etcd member was paused

See [bug-fence-guard.md](bug-fence-guard.md).
