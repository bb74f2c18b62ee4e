# A cordon that a restore had erased was reported as confirmed

Found by the swarm, in 1 of 6,000 seeds with a restore. A command had been written and was waiting for its host, which was cut off. A restore erased it. The host then confirmed its earlier directive,
which was all that the directory asked for, and the command succeeded although the host was not cordoned.

A command that meets a new generation while it waits now starts again from the command log. It finds its result there, is written again, or [is refused](bug-command-runs-again-after-restore.md). That costs two reads.

Test: `restored_command_test.cc`.
