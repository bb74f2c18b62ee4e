# Two critical alerts could stay silent

Found by an independent, model-run test of the operator's tools.

`CutoverVmLost` could not fire while the first rack was off for its patch. The two unfenced hosts with the lowest names counted the VMs, whether or not
they ran. Now a host counts unless two hosts before it answer a health check, and the order takes the racks in turn, so that one of the first few
always runs. Cost: two health checks each time that a host checks its turn. Test: `test_lost_vm_is_counted_while_other_hosts_are_off_and_not_fenced`.

`CutoverVmSuspended` was silent while the source moved other VMs. The rule told a long handoff from many short ones by requiring that none had ended.
Now `cutover_sealed_vm` has a series for each handoff, and the rule also covers a VM whose source is fenced. Cost: a short series for each handoff
that a scrape happens to see. Test: `tests/e2e/alert_cases.yml`.
