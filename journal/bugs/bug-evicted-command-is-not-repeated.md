# A command fails when a full host evicts its connection

- **Found by** a model-run test with 192 busy clients on a full host.
- **Symptom.** 2 of 44 `vm show` commands failed after about 5 s with `Socket closed`, before their handshake had ended.
- **Cause.** A full host replaces a connection that is 1 s old, and cannot tell whose it is before its first call. The CLI repeated a call after a connection error only in its first 500 ms,
  a limit that is meant for refused connections. The Python client repeats it until its timeout.
- **Fix.** An error that took 500 ms or more to arrive starts that limit again, within the call's timeout.
  A longer life for handshakes was rejected, since a client without a certificate could then delay every new connection by that time.
- **Cost.** If no endpoint answers ARP, a command fails at its timeout of 10 s instead of after 3 s.
- **Test.** `test_command_connects_again_after_its_connection_is_evicted`.
