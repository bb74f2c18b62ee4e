# When `migrate` may answer

In 0.4.0 the source answered on RESUMED, about 1 ms before the destination's settle. If both hosts died in that window, the record
stayed at the old epoch, and the history check failed with `epoch_decreased`. The CLI did wait for the record, but took the error
for a lost VM for a timeout. For the same reason it reported "did not move", with the old host and epoch, for a VM that settled and was then lost.

The options were weighed, not measured.

| option | verdict |
| --- | --- |
| Correct only the CLI's wait | API clients and `vm history` would still get unrecorded results |
| The source requests the settle at once | A third transaction for each migration |
| The source answers when its handoff is finished: on SETTLED, or on its own transition's result | Chosen. No further request, and the history is written at the same point |

A drain still refills its slot on RESUMED. The reply has `is_recorded`, and without it the CLI reads the record, as it must for a 0.4.0 source.

Without a reply, only the record decides. `max_epoch` gives the epoch of the request's attempt, so a record at that epoch or the
next one gives the result, and a later one does not. 0.4.0 took "Connection refused" as proof that the source had exited, but a
firewall or a stopped API gives the same error while the attempt goes on. Probes now decide only how soon to say "unknown".
