# The drain that finished last could be deleted first

Found by an independent, model-run test of the operator's tools. Its status and report were gone at once.

The cause and the fix are in [bug-drain-losses.md](bug-drain-losses.md). Test: `DrainThatEndedLastIsRetained`.
