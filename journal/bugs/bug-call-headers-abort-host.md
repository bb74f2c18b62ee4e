# Call headers and large calls end a host in its last margin

- **Found by** model-run tests of [the input throttle](bug-call-burst-aborts-host.md).
- **Symptom.** One TLS record with 1,075 call headers ended a host that had 6 MiB left. Requests of 1 MiB ended one that had 1 or 2 MiB left.
- **Cause.**
  - The throttle counts encrypted bytes, and gRPC parses a record at once. `grpc_chttp2_parsing_accept_stream` allocates 11 KiB for each header, and consults no quota.
  - What a host takes without a charge so that it can be drained (32 connections, a request of 1 MiB, 3 MiB of calls) was never compared with what is free.
    The heap also cannot grow unless 1.5 MiB more than the allocation is free.
- **Fix.** `StreamAdmission` defines that function, charges each stream first, and answers a refused one with `REFUSED_STREAM`, as older versions of gRPC did for their quota.
  After a refusal it still admits 2 streams of each connection and 64 others in each 100 ms. `MemoryAccount::CanAllocate` reads the limits anew when under 16 MiB are free,
  and guards the uncharged amounts above 4 connections and 128 KiB of each kind of call.

  | option | result |
  | --- | --- |
  | `MAX_CONCURRENT_STREAMS` | gRPC enforces only a setting that the client has acknowledged. Not built |
  | Count the headers in what `SSL_read` returns | It needs a second HTTP/2 parser, and can only reset the whole connection. Not built |
  | Release a reserve when `malloc` fails | It takes the reserve from guests on every host, and a cgroup kills without a failure. Not built |
  | Allocate the size and a margin as a probe | Another thread's allocation can fail while the probe holds the margin. The margin is computed instead |
- **Cost.** Each call takes a global lock and three more of the account's. Under 16 MiB, each call and each 64 KiB of input also read `/proc` and the cgroups' files. Neither was benchmarked.
  The daemon uses three internal functions of gRPC 1.51, so a version that changes them fails to link or fails the tests.
- **Not covered.** The host loop, the directory client and those smallest amounts allocate without a check, so a limit that leaves under about 1 MiB can still end a host.
  `test_host_survives_a_limit_that_leaves_almost_nothing` shows that, and is expected to fail.
- **Test.** `test_host_in_its_last_margin.py`, `StreamAdmissionTest` and `LastMarginAllowsOnlyWhatIsFreeNow`.
