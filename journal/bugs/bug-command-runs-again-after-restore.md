# A late copy of a command ran again after a restore

Found by the swarm, in 79 of 40,000 seeds with a restore. A command returned, a restore erased its entry in [the command log](../late-commands.md), and a copy on a paused host ran again.
[`issue_revision`](bug-late-uncordon.md) did not stop it, since a restore also takes revisions back. A late uncordon could so undo a cordon under which the host was `safe_to_reboot`.

`GetLogSegment` now also returns the generation, which the client sends as `issue_generation`. A command of another generation gets its recorded result if there is one, and otherwise `OUT_OF_RANGE`.
A client that still waits then issues it again, except for a fence, which the operator repeats.

Cost: one field in five requests. A client or a serving host before 0.6.0 has no such protection.

Test: `LateCopyDoesNotRunAgainAfterARestoreHasErasedItsRecord` in `command_test.cc`.
