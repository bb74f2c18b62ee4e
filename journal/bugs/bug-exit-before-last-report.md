# A stopping host exited before its last report

Found by an independent, model-run test of the operator's tools. For one host in five, the drain never ended.

The cause and the fix are in [bug-shutdown-undone.md](bug-shutdown-undone.md). Test: `test_each_host_reports_that_it_is_drained_before_it_exits`.
