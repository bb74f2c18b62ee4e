# A cancel through a 0.4.0 host succeeded unconfirmed

Found by an independent, model-run test of the operator's tools. It exited with 0 while a host still drained.

The cause and the fix are in [bug-drain-commands-unconfirmed.md](bug-drain-commands-unconfirmed.md). Test: `test_cancel_through_an_old_host_waits_for_the_hosts_of_every_drain`.
