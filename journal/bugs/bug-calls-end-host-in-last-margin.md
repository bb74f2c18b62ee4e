# Open: calls can end a host in its last margin

- **Found** in the fix for [bursts of calls](bug-call-burst-aborts-host.md).
- **Symptom.** One TLS record of crafted call headers ends a host with under 20 MiB left. Large calls end one whose limit was lowered to 2 MiB above its use, as in 0.5.0.
- **Cause.** gRPC aborts if an allocation fails, and a host cannot refuse what gRPC allocates first. It parses a TLS record at once, and 1,085 headers took 17 MiB.
- **Not fixed.** That account has the options that were considered.
- **Test.** `test_host_survives_a_record_of_call_headers` and `test_host_survives_large_calls_below_its_last_margin` are expected to fail.
