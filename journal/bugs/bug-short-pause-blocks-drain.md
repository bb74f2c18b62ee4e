# A short pause of a destination blocked a drain that fitted

Found by an independent, model-run test of the operator's tools. One VM took another's only room, and the drain never ended.

The cause and the fix are in [bug-drain-plans.md](bug-drain-plans.md). Test: `VmWaitsForItsSilentHostRatherThanTakeAnothersOnlyRoom`.
