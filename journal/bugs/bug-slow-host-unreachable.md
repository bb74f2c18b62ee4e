# `host list` called a healthy host unreachable

**Found by** two end-to-end tests that failed now and then on a machine short of CPU time.

**Cause.** The client gave each host one call of 1 s. That second included the TCP connection, the TLS handshake, the handshakes of the other hosts, and any time in which
the client did not run. A second call followed a timeout only in a fleet of over 16 hosts. The same calls decide whether a VM is `suspended` or has exited, and
check the hosts of a completed drain. Python made one call of 2 s for the states of VMs.

**Fix.** Both clients call again after any failure, so one stall of the client proves nothing. A host is `unreachable` after two calls of 5 s, the silence
for which a drain's status uses that word. A refused connection still counts at once.

**Cost.** A silent host delays `host list` by 10 s. It delays a fence and the end of its `drain` by 2 s, and a listing of VMs by twice as long as before.
Those keep short calls, since they report no host's state and are used during faults. The first version gave `drain` the 10 s too, and a model-run test saw it exit on answers of that age.

**Tests.** `tests/e2e/test_slow_hosts.py`: a connection that takes 1.5 s, and a client that is stopped for 11 s.
