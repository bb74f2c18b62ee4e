# Roles and the audit log

## The problem

Every API client needed an operator's certificate, so a guest's program or a dashboard could fence hosts and read any VM's memory.
No record said who had made a change. Nothing here was decided by a measurement.

## Who may call what

One table gives each method's class, and a method that is missing from it counts as a change: only operators may call it, and it is audited.
A test calls every method in the .proto files with each role.

A guest certificate names a VM and not its id, so that it can be issued before the VM exists. Requests carry ids, so the handler compares the
name of the VM that it has found, never a name in the request. Guests get only part of a host's calls, so they cannot lock out operators.

## etcd

etcd gives full access to any certificate of its CA, and the deployment guide uses one CA. A guest certificate would then rewrite the directory.

| option | result |
| --- | --- |
| Require a second CA for etcd | Safe, and still possible, but an existing deployment would be open until it changed |
| Leave out `clientAuth` | The hosts' TLS needs it too |
| Add the critical extension `nsCertType=client` (chosen) | OpenSSL accepts it, and Go refuses any critical extension that it does not know. A test checks that etcd refuses such certificates and accepts an operator's |

## Where the audit log goes

| option | result |
| --- | --- |
| The host's logger | It drops its oldest line when full, and obeys `log_level` |
| etcd | One place to read, but a second write for each change, a retention rule, and no record while etcd refuses writes |
| A writer of its own on each host (chosen) | The lines must be collected from all hosts |

The first version made every change wait for its line. A host whose standard error was closed, or a pipe that nobody read, would then have
refused every change after an upgrade. Now only `audit_file` does so. The refusal is `UNAVAILABLE`, so a cordon or a fence goes to another host.

## Connection renewal

A stream in progress keeps a connection open after its GOAWAY, so the host ends a stream at its first message after the same age.
`tls.max_api_connection_age` lets a test see several renewals in seconds. In one run with the default, the two clients replaced their connections after 75 s,
a plain gRPC channel was replaced after 92 s with no failed call, and its stream ended at 100 s.
