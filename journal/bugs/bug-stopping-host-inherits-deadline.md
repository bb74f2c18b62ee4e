# SIGTERM inherited an earlier pause or deadline

Found by an independent, model-run test of the operator's tools. The host did not become empty before its forced reboot.

The cause and the fix are in [bug-shutdown-undone.md](bug-shutdown-undone.md). Test: `test_stopping_host_ignores_an_earlier_pause_or_deadline`.
