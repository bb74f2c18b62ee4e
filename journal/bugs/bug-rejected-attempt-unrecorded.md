# An attempt whose source died in pre-copy stayed open

**Found by** independent, model-run tests of the handoff and of the operator's tools, as two bugs.

**Symptoms.** The destination was `safe_to_reboot` with the attempt still recorded as `migrating`. Once it had exited, fencing the source left the VM `suspended` and its peers waiting.
If it stayed up, the VM was missing from the metric of lost VMs and from the first `vm list --state lost`.

**Cause.** A destination dropped an expired reservation only locally. It recorded the abort when asked, and only a peer or a listing asked.

**Fix.** A destination records the abort of every attempt that it has accepted and then rejected, and is not idle before that. The count behind the metric also asks.
The write has a transition of its own, which never touches a record that lacks the attempt: after a restore, that record may name the destination as the owner.

**Cost.** One more etcd transaction for each aborted attempt.

**Limit.** If the source dies between its intent and the first RESERVE, the destination knows of no attempt. If it then stops too, the VM is `suspended` until it restarts or is fenced.

**Tests.** `HandoffFaultsTest.DestinationOfADeadSourceIsEmptyOnlyOnceTheAbortIsRecorded` and `TransitionsTest.AbandonEndsOnlyARecordedAttemptAndKeepsTheOwnersClaim`.
