# The queue fuzzer rejected a valid call

- **Found by** a run of every check on a fresh checkout, in which it was the one failure.
- **Symptom.** `queue_fuzzer` aborted whenever it drew a well-formed `ABI_TRACE` call. One such input, in base64, is
  `Cv8AABkIgQAAAQAAAAAAAAAAaQANDQ0AAAAnAAAK/wAAaQANDQ0AAAAAAGkAAAA=`.
- **Cause.** The test was wrong. Its invariant ended at `ABI_READ`, the last call before `ABI_TRACE` was added. The SDK queues traces, and `CallExecutor` handles them.
- **Fix.** The invariant ends at `ABI_TRACE`. It still rejects every kind that only the daemon may send.
- **Test.** `src/io/native_guest/queue_fuzzer.cc`, with the input above.
