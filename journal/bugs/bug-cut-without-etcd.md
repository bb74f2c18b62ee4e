# A cut started long after etcd had stopped

It has the cause and the fix of [bug-erased-intent.md](bug-erased-intent.md).
