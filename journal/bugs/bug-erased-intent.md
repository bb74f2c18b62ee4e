# A cut started with no intent on record

**Found by** an independent, model-run test of restores, as two bugs.

**Symptoms.** A pre-copy outlasted a restore, and its source died after READY. The destination's commit found no attempt, and it discarded the only copy once
the source was fenced. Separately, a cut started 14 s after etcd had stopped, so the procedure's check for sealed VMs proved nothing.

**Cause.** The source recorded its intent once, at the start, and made no further request unless its guest was throttled.

**Fix.** Before it pauses the guest, the source repeats the intent's transaction, unless one has succeeded within the last second. That rewrites an erased intent,
waits out an outage, and aborts the attempt if the record names another owner or the destination is fenced.

| option | verdict |
| --- | --- |
| The destination commits an attempt that the record lacks | Unsafe: the source's abort may have won before the restore |
| Repeat the intent periodically | 1,600 attempts in flight would all write, however far they are from the cut |
| Block the cut as an outage does | Rounds would go on without the convergence rules, and one that outlasts the second would never throttle |
| Repeat it when the next step would pause the guest | Chosen. The guest runs while the source waits |

**Cost.** One more etcd transaction, and one round trip to etcd before the pause, for an attempt that lasts over 1 s.

**Limit.** A cut can start up to 1 s after etcd has stopped, so the procedure waits before its check.

**Tests.** `RestoredHandoffTest.SourceMayDieAtReadyAfterARestoreHasErasedItsIntent` and `NoCutStartsWhileTheDirectoryIsDown`, and `test_restore_handoffs.py`.
