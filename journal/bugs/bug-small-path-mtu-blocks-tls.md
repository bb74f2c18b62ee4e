# No VM could move over a path MTU of 576 to 900 bytes

- **Found by** an independent, model-run test of the core.
- **Symptom.** With TLS and no ICMP, every TCP handshake timed out, so no page connection opened.
- **Cause.** The path dropped the server's first flight, which is one segment. The client saw only silence, as from a slow server, and never tried a
  smaller segment size.
- **Fix.** The last byte of each flight is a segment of its own. The client receives it out of order, which already makes it retry with a smaller
  size. Retrying on silence alone was rejected, since a busy server would leave its connections with small segments.
- **Cost.** One more small segment for each flight. Each smaller size takes 0.6 s to reach, so with `channel.transport = "tcp"` a peer can still veto
  the first attempt to a new host. The next finds the session open.
- **Test.** `tests/e2e/test_path_faults.py`, at 576 and 800 bytes.
