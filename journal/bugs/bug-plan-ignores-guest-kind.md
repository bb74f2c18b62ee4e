# A dry run planned a native guest onto a host that refuses it

Found by an independent, model-run test of the operator's tools. It said that the drain fits, and the drain never ended.

The cause and the fix are in [bug-drain-plans.md](bug-drain-plans.md). Test: `PlacesNoNativeGuestOnAHostThatCannotRunIt`.
