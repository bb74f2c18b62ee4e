# A host in its last 8 MiB resets the same batch for good

- **Found by** reading the code for causes of [a hang in CI](bug-call-burst-aborts-host.md), and then reproduced.
- **Symptom.** A `cutover guest` that pipelined writes of 4 KiB got no reply and no error for as long as its host had less than 8 MiB left.
- **Cause.** Such a host reset every connection after 64 KiB of input, although it guarantees 3 MiB to guest calls. Clients sent fewer calls after a refusal, but not after a reset, so they repeated the same 1 MiB.
- **Fix.** Any host receives 1.25 MiB of incomplete requests, which is one call of the largest size. Both clients halve their batch when a connection breaks with over 64 KiB of data.
- **Cost.** After an unrelated loss of its connection, such a client takes about 12 round trips to regain its batch size.
- **Test.** `test_large_calls_finish_on_a_host_that_is_in_its_last_margin`.
