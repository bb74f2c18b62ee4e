# The audit queue used up a full host's headroom

**Found by** an independent, model-run test of the fixes to commands.

**Symptom.** While standard error was not read, about 50 invalid requests of 260 KiB left a full host unable to serve guest calls, also a minute after the reader had resumed.

**Cause.** The queue was bounded by 8,192 lines, whatever their size. Each line was a JSON tree with an allocation for each string, and none was charged to the memory account.

**Fix.** A queued line is one string. A change is refused once 4 MiB wait, and from 256 KiB on unless the memory account has room for buffers.
The host's own log holds 1,024 lines. Its one line that grew with a request, that of a cordon, now names at most eight hosts.

**Cost.** A host that is short of memory refuses changes sooner while its audit log is stalled. Clients then try another host.

**Test.** `test_queue_of_large_lines_is_bounded_by_bytes`. Only a script outside the repository covers the charge.
