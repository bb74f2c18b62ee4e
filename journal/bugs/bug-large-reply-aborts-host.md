# A large reply ends a host that is short of memory

- **Found by** a model-run test of [the fix for the last margin](bug-call-headers-abort-host.md).
- **Symptom.** Clients that read and wrote 1 MiB ended a host that had 3 to 10 MiB left. One `vm channels` for a VM with 131,000 ports ended one that had 2 to 4 MiB left.
- **Cause.** `GrpcCall::ChargeReply` asks the account for a reply's encoded copies, but the handler had already built the reply on the host loop. A read also made a temporary copy.
- **Fix.** A handler estimates its reply's peak memory and calls `CheckReplyMemory` before it has any effect. A refusal is `UNAVAILABLE`, which clients repeat. A read has no temporary copy.

  | reply | largest | check |
  | --- | --- | --- |
  | `READ_MEMORY` | 1 MiB | new |
  | `TAKE_PENDING` | 131,071 ports, each also in two trees until it is confirmed | new |
  | `ListChannels` | 131,071 channels | new |
  | `ReadConsole` | 256 KiB | new, no test |
  | `GetHostStatus` with VMs | one entry for each VM | new, no test |
  | `READ_GRANT` | one page | charged already |
  | Lists, plans and reports from the directory | one entry for each record | `ListingBudget` after the first 512 records. 48 listings of 500 VMs, 16 at once, did not end a host with 2 or 4 MiB left |
- **Cost.** A reply above 64 KiB takes one more lock, and so does `TAKE_PENDING` in a VM with over 400 ports. A short host reads `/proc` for it, and may scan the port table. Not benchmarked.
- **Not covered.** The check reserves nothing, so another thread can take the memory first; it leaves 1 MiB for that. The repeat of a stored `TAKE_PENDING` reply, of at most 512 KiB, is unchecked.
- **Test.** `test_large_replies.py` and `RefusedTakePendingLeavesThePortsPending`.
