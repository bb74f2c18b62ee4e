# An uncordon with an unknown result undid a later drain

Found by an independent, model-run test of restores. The host that served `host uncordon` was paused as the request arrived. The operator repeated
the command elsewhere, later drained the same host, and got `safe_to_reboot`. The paused host then applied its copy, and the reboot lost a VM.

[The command log](../late-commands.md) stops the copies of a command that has a result. This one had none.

`GetLogSegment` now also returns the directory's revision, which the client sends as `issue_revision`. A command is refused with `OUT_OF_RANGE` if it
would write a directive that another command has written since. The refusal is recorded, so a client that still waits can safely issue the command
again, and both clients do. A cordon or uncordon that changes nothing rewrites the directive, since it must supersede an earlier one too.
The directive keeps the last `request_id`, so a command of several transactions does not supersede itself.

Cost: one write for each host of such a cordon. Commands that race for one host take another round. A client or a serving host before 0.6.0 has no
such protection.

Tests: the `Late...` tests in `drain_answer_test.cc`, and `test_uncordon_whose_client_gave_up_does_not_undo_a_later_drain`.

A second model-run test of the operator's tools found another trigger. A `drain` timed out, `drain cancel` found no drain and so wrote nothing, and the late request then emptied its host. A pause or cancel
of all drains now writes one key, and a start that was issued before that is refused in the same way. Test: `LateDrainDoesNotStartAfterACancelThatFoundNone`.
