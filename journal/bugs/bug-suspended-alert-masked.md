# Other moves masked `CutoverVmSuspended`

Found by an independent, model-run test of the operator's tools. The alert was silent while the source moved other VMs.

The cause and the fix are in [bug-alerts-silent.md](bug-alerts-silent.md). Test: `tests/e2e/alert_cases.yml`.
