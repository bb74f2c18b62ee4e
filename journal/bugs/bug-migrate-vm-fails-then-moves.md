# `migrate_vm` raised a definite error, and the VM then moved

Found by an independent, model-run test of the clients. The client's certificate had expired during the call.

The cause and the fix are in [bug-refused-probe-hides-call.md](bug-refused-probe-hides-call.md). Test: `test_refused_probe_is_not_the_result_of_migrate_vm`.
