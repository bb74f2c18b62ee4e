# Evidence for each notification

## Problem

Only one notification in 32 carried a stamp, and the check compared each channel's last stamp. A later notification hid the loss of
an earlier one, so a hypervisor that dropped 1 in 10,000 during migration usually passed. A ring that hung for seconds and
recovered passed too, and nothing read the grant tables.

## Options

Only the last was built. The other figures are calculated for 200 hosts at 50,000 notifications a second each.

| option | cost | why not |
| --- | --- | --- |
| Log each send and each interrupt, and compare the times | 16 bytes for each: up to 19 GB a minute | Needs a common clock, and the next interrupt still hides a loss |
| Stamp every notification | A grant write for each: twice the operations, and more dirty pages | Changes the traffic that is measured, and the next interrupt reads the lost stamp |
| Count per channel in guest memory | A store for each interrupt | Dirty pages lengthen the blackout |
| Count per channel in the ledger | A cache miss for each interrupt | A reclaim does not roll it back, and a missing ledger is a false alarm |
| **Count per VM in a register** | One addition on each side; 16 bytes for each host and target | Names the VM and not the port |

A port counts the notifications that coalesce into its pending bit, and the guest receives the count only with the bit, so a lost
bit loses its count. The count shares the pending byte and a reserved one, which keeps the record that 0.4.0 reads. The pending byte
alone was the first attempt, but it saturates at 254, which a busy channel exceeds in one handoff timeout.

## A surplus hides a loss

The first check was "at least as many as were acknowledged", so any surplus on a VM offset as many losses. A surplus is now a violation too.
A lost peer leaves a legitimate one, since its last notifications arrive with no acknowledgment. So a scenario that kills or restarts a host also
counts per channel in guest memory, and compares each pair of VMs. Other scenarios do not pay for the dirty pages.

That first left out native targets and unplanned kills. Now every run in which a lost VM is not itself a failure counts per channel, and a native guest's
event carries the count of its own port. Its close is asynchronous, so the count that a port has when a bind reuses it goes to the earlier channel.

The count from a lost sender stays a lower bound. With N acknowledged and one more in flight, N taken is also the correct result if the last one never arrived.

The mutation itself first fired on a multiple of the host's count of all operations, so `smoke` failed with 3 of 12 seeds. It now counts only
notifications to migrating VMs, and drops the first of each 10,000.

## The bound on rings and deliveries

A fixed 200 ms would fail a loaded machine, and a ring request is up to eight calls in sequence, each of which P5 allows 200 ms. The
bound is therefore 200 ms plus eight times the slowest call that could have delayed it. It is exceeded only if the channel stood still
with no slow call outstanding.

## The end of the blackout

The report has the destination's events. The source's summary does not: its attempt ends at RESUMED, and a lost CONFIRM leaves the gate
closed after that. SETTLED could carry the time, but it waits for the directory and the peers, which would delay each VM of a drain.
So the destination sends OPENED, with a duration on its own clock, and the source holds the summary for that one round trip.
