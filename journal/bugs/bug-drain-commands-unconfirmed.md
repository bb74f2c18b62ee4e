# Drain commands succeeded without the effect that they reported

Found by independent, model-run tests of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `drain update --require-peers`, a VM moved while its peer was unreachable | An attempt copies the setting at its start | The host restarts the attempts that lack it, which costs their pre-copy | `RequirePeersAppliesToAttemptsInFlight` |
| `drain --detach --deadline 5s` exited with 0 for a paused host | The CLI waited for certain states, and the clock alone gives `deadline_exceeded` | Each host's status has `is_confirmed` | `test_detached_drain_of_a_paused_host_is_unconfirmed_after_its_deadline` |
| A cancel through a 0.4.0 host exited with 0 unconfirmed | Without an id, that host waits only for the newest drain | The CLI repeats it with each id | `test_cancel_through_an_old_host_waits_for_the_hosts_of_every_drain` |
| The status showed another drain's limits, and a false deadline warning | It took them from the first host, even if that had finished | Each host has its settings, and the warning uses its own deadline | `StatusShowsTheSettingsOfAHostThatHasWork` |
| A removal of 136 hosts failed for good after its first transaction | The next plan refused the hosts that were already removed | Removing a removed host succeeds | `RemovalCompletesOneThatWasInterrupted` |
| A fenced host could still record a cordon or drain command (found by reading) | Only VM and fence writes had the guard | Each command requires that its host is not fenced | `FencedHostRecordsNoCommand` |
