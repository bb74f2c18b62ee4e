# A dry run missed a placement that existed

Found by an independent, model-run test of the guards. On a tight fleet it said that the drain does not fit.

The cause and the fix are in [bug-drain-plans.md](bug-drain-plans.md). Test: `FindsAPlacementThatSwapsMiss`.
