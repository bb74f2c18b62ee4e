# A drain omitted a VM that `migrate` had moved

Found by an independent, model-run test of the history check. The VM was neither moved, remaining nor lost.

The cause and the fix are in [bug-drain-counts.md](bug-drain-counts.md). Test: `DrainCountTest`.
