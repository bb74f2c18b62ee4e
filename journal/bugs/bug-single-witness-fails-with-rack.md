# A cordon left a handoff with one witness, in the rack that failed

**Found by** an independent, model-run test of [the selection of witnesses](bug-drained-host-is-a-witness.md), which had caused it.

**How it showed.** In two racks of two hosts, the source's neighbor was cordoned. The destination's rack lost its uplink at the cut. The source won the abort in a healthy etcd, but its VM stayed `suspended` until the rack returned. Before that selection it resumed within 0.5 s.
Likewise, two drained candidates left one witness, in the destination's rack. After a power failure of that rack and of etcd, the intact VM needed a decision.

**Cause.** The selection gave up a winner's quorum, which each interrupted handoff needs, for a takeover's, which matters only after an outage of all etcd members. It dropped the one candidate outside the destination's rack.

**Fix.** A winner needs one vote of two, which any two votes of three include, so only a single witness can be worse than all candidates. The source now names a single one [only where no fault of one host or rack makes it worse](../../docs/protocol.md#witnesses).
That includes a rack that is cut off together with etcd's majority, and hosts whose racks are unknown. The source ranks subsets by rack only if it knows each host's, since a pair could otherwise cost a takeover its quorum.

**Cost.** A handoff between racks, or between hosts without one, again has a drained or cordoned witness unless more than half of its candidates share the rack of a better one. If that witness reboots and a side dies while all etcd members are down, the VM can stay `suspended`.

**Tests.** `WitnessSubsetTest` tries each layout of up to five hosts in four racks, with each cordon, unknown rack and single fault. `TwoRackWitnessTest` and `WitnessRackTest` in the simulator.
