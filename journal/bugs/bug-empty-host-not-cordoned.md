# SIGTERM did not cordon an empty host

Found by an independent, model-run test of the operator's tools. The host admitted VMs after its restart.

The cause and the fix are in [bug-shutdown-undone.md](bug-shutdown-undone.md). Test: `test_empty_host_stays_cordoned_after_sigterm`.
