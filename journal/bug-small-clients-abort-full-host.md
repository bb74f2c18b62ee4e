# Hundreds of small clients can end a full host

- **Found by** an independent, model-run test of [the memory account](memory-account.md).
- **Symptom.** On a full host under `RLIMIT_DATA`, one client moved 20 MiB each way, and 300 then each read one byte. A drain hung, and in two runs of three the host ended with `bad_alloc`. 0.5.0 ends too.
- **Cause.** Suspected: a connection is charged once, at its accept, and the next measurement forgets that before its handshake and stream have allocated. Refused clients reconnect at once.
- **Fix.** None yet.
- **Test.** None yet. The finder started its host under `prlimit --data` of 1 GiB. Thirteen runs that lowered the limit of a running host, full or not, did not show the bug.
