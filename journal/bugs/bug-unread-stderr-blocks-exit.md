# An unread standard error blocked a host's exit

Found by an independent, model-run stress test. The empty host kept running after SIGTERM.

The cause and the fix are in [bug-shutdown-undone.md](bug-shutdown-undone.md). Test: `test_host_exits_although_its_standard_error_is_not_read`.
