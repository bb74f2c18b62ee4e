# SIGUSR1 ended a host and its VMs

- **Found by** an independent, model-run review. Log rotation commonly sends it.
- **Cause.** The daemon ignored the three signals that had caused trouble so far, and Linux has over 40 others that end a process by default.
- **Fix.** The list is inverted. It names the signals that request a stop, report a fault or end no process, and the daemon ignores the rest. SIGQUIT is ignored and does not start a drain, since tools send it for a stack dump.
  A runner blocks the others already, and takes SIGUSR1 and SIGUSR2 for a pause and a revocation, which are harmless if nobody has asked for them.
- **Tests.** `test_only_a_request_to_stop_ends_a_host` and `test_block_device_survives_signals_to_all_processes_of_its_hosts`.
