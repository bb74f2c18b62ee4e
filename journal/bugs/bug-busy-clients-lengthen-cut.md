# Busy clients made FINAL several MB long

**Found by** an independent, model-run test of the clients.

**Symptom.** With 64 clients that piped `get_port`, FINAL had 3 to 11 MB, and on busy cores each attempt aborted.

**Cause.** A changed session counted as 24 bytes, but was exported whole, with up to 4,096 replies. Nothing slowed the clients before the cut.

**Fix.** A changed session counts at its encoded size. From the first export of sessions, the streams share 32 KiB of unconfirmed results, with at
least one call each, and `read_grant` is paced to 8 MB/s. A busy session is then small, so the source no longer sends large replies apart from their
sessions. The destination still reads that form from 0.5.0.

**Cost.** Clients whose replies are not empty are slower from the end of a migration's first round until its end.

**Test.** `BusyClientsDoNotGrowFinal` and `BusyReadersDoNotGrowFinal` in `src/testbed/simulator/guest_stream_test.cc`.
