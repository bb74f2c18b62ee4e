# Two more ways in which a replacement of certificates failed

**Found by** an independent, model-run test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A host loaded a renewal, and could not be drained after its next connection to etcd | Go refuses a chain with a critical extension that it does not handle, or with an OID arc of 2^31 or more. gRPC reads a file only up to a NUL byte | The host refuses such files and keeps the old ones |
| The same, found by a second model-run test | Go handles only some kinds of name constraint, and no final dot under any. Large arcs also occur in key usages and access methods | The same |
| `certificate issue --ca-key ca2.key` failed in the second step of replacing the CA | It took the first certificate of `ca.crt` | It takes the one that matches the key |

The checks copy the rules of the Go that etcd 3.4 is built with. A handshake with a member would cover any rule, but would make a renewal depend on etcd being up.

**Tests.** In `tests/e2e/test_credential_validation.py`: four cases of `test_unusable_certificate_is_refused_on_reload_and_at_start`, `test_ca_file_with_a_nul_byte_is_refused` and
`test_certificate_is_issued_under_the_second_ca_of_a_replacement`.
