# A destination rejected an attempt that it had run and forgotten

Found by the swarm, once it restored at any moment: 2 of 40,000 seeds with a restore ended with two running copies.

A destination keeps the results of its last 16,384 attempts. About an older one it asks the directory, and it rejects the attempt if that is still open. It took a restored record from
*before* the attempt for an open one. Its REJECT then let the sealed source resume, while the VM ran on a third host.

An attempt now counts as open only if the record holds it with the destination's claim. Two related cases left a source sealed for good (11 of those seeds):

| cause | fix |
| --- | --- |
| The destination forgot a rejection once it had recorded the abort itself. A source that was cut off undoes such an abort, and then got no answer | It forgets an abort only once that has the owner's claim |
| The destination had forgotten the attempt before the restore. It cannot know whether it ran the VM, and `vm destroy` required its fence | It also applies once a live destination has reported without a claim |

Cost: a source that is cut off from a live destination after a recovery shows `needs_decision` until the two meet.

That last fix let a REJECT arrive after `vm destroy`, and resume the destroyed VM (2 of 400,000 seeds). So a source whose generation has changed since the seal records the abort before it resumes, which needs the directory.

Tests: `RestoredAttemptTest` in `forgotten_state_test.cc`, and `RejectDoesNotResumeAVmThatWasDestroyedInPlaceOfADecision` in `restored_handoff_test.cc`.
