# The CLI aborts after a command has succeeded

- **Found by** the history check, once. `migrate` printed its result, and then ended with SIGABRT and "double free or corruption".
- **Cause.** Inferred, since there was no core dump and 3,056 further commands did not crash. In 141 of those, on contended cores, other threads still ran when `main` returned.
  gRPC shuts down on a thread of its own if one of its threads drops the last reference, and OpenSSL's exit handler frees state that its connections use.
- **Fix.** The CLI flushes its output and calls `_Exit`. `OPENSSL_INIT_NO_ATEXIT` was rejected, since the other libraries' static destructors would still run.
- **Cost.** LeakSanitizer no longer checks the CLI's own process.
- **Test.** `test_cli_flushes_its_output_and_runs_no_exit_handler`.
