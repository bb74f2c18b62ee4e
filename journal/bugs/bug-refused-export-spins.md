# An attempt spins if its source has no memory to export a stream

- **Found by** an independent, model-run test of [a change to native guests' send logs](bug-send-log-holds-native-calls.md), which left a host almost no memory.
- **Symptom.** A drain stayed at "copying memory" with no failed attempt, while thousands of empty rounds ran each second.
- **Cause.** A stream with over 128 KiB of changes was exported whole or not at all, and needed four times its size above the host's last 8 MiB. After a refusal it was still a backlog, so the next round started at once.
  Only an export or the return of a paused peer would have freed the logs.
- **Fix.** After a refusal, a send log leaves in parts of 128 KiB, which need no charge. A destination appends what each record holds, so the format is unchanged.
  [A peer's read results leave in parts too](bug-read-results-hold-vm.md). While over 128 KiB of them remain, rounds are 50 ms apart, and the hundredth in a row aborts the attempt with the host's limit as its cause.
- **Cost.** Such a host takes eight rounds for each full log.
- **Test.** `SourceWithoutMemoryExportsSendLogsInParts`, `ResultsThatAnOldDestinationCannotTakeInPartsEndTheAttempt` and `ResultsFollowThePartsOfALogOnceTheSourceHasMemory`.
