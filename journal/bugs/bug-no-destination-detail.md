# "Every other host is cordoned" in a fleet without a cordon

**Found by** an independent, model-run test of the operator's tools.

**Cause.** A source reads 128 hosts at a time, and described the page that it had read last, which may be empty, as if it were the fleet.

**Fix.** In a larger fleet, the reason says that it covers a part, and names the dry run, which reads all hosts.

**Test.** `LastPageOfHostsDoesNotStandForTheFleet`.
