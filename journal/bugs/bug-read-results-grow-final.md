# A guest that was far behind its reads grew FINAL

- **Found by** reading the code.
- **Symptom.** A native guest read 512 KiB from each of 32 peers, and slept while the results arrived. They came faster than rounds could copy them, so FINAL's allowance doubled until it held 6.7 MB.
- **Cause.** Nothing slowed a guest's own reads, which take almost nothing of a send log.
- **Fix.** Once more than 1 MiB of events remains after a round, the results that a stream has received since the last round count toward
  [the limit that paces it](bug-log-limit-blocks-call-queue.md).
- **Cost.** Such a guest reads no faster than the link copies, until it has moved. Each stream still gets one read in each round, so FINAL can hold 4 KiB for each peer.
- **Test.** The `reader` case of `tests/e2e/test_native_slow_links.py`.
