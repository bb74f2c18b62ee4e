# A dry run ignored a destination's cgroup limit or rlimit

Found by an independent, model-run test of the operator's tools. `drain --dry-run` said "fits", and the only destination then refused every VM, so the drain never ended.

Placement counted a host's configured `memory`, while admission also checks `RLIMIT_DATA`, `RLIMIT_AS`, each cgroup and the machine. Each host now measures what those leave every 5 s, and publishes
it in its usage record if that is below `memory`. Plans use the lower value. A source may still try such a host, since admission can trim the heap and measures again.

Cost: one measurement every 5 s on the host's loop, and a write when the value changes by 4 MiB and 1/256. So a dry run can be that far off, and 5 s behind a changed limit.

Test: `test_dry_run_counts_the_memory_limit_of_a_destination` in `tests/e2e/test_drain_results.py`.
