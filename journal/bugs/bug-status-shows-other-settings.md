# A drain's status showed another drain's limits

Found by an independent, model-run test of the operator's tools. It also warned of a deadline that the drain did not have.

The cause and the fix are in [bug-drain-commands-unconfirmed.md](bug-drain-commands-unconfirmed.md). Test: `StatusShowsTheSettingsOfAHostThatHasWork`.
