# A drain's counts did not add up to its VMs

Found by independent, model-run tests of the operator's tools and of the history check.

| how it showed | cause |
| --- | --- |
| A completed drain had 0 VMs moved, remaining or lost, after `migrate` had moved its only VM. The history check failed now and then with `drain_total_too_low` | The move was counted when `migrate` got its result, which waits for the history write. The host reported itself safe before that, and a reader stored the counts |
| `drain --rack 0`, started while `drain r0h0` ran, ended with "2/2 VMs moved" although one of the two was lost | A host had one set of totals for all its drains, but each drain checked only the VMs that were left at its start |

The counts were running totals, kept apart from the list of VMs that the loss check used. Now `DrainLedger` holds one state for each VM, and both the
manifest and the counts of each drain come from it. A VM that has left stays `remaining` until the result of its attempt arrives, and a host with a
remaining VM is not safe to reboot. A VM that left before a drain began is not in that drain, even if its result arrives later.

Cost: one byte for each VM in a manifest, and about 30 bytes for each drain in a report. After a `migrate`, `safe_to_reboot` waits for one more write.

Tests: `DrainCountTest` in `src/core/drain/commands/drain_count_test.cc`.

A later model-run test found that a new drain of a host that had exited on SIGTERM counted the moves of its earlier drain. Such a host never reports under the new drain, and the status fell back
to the counts of another one. It now takes only the remaining work from those. Test: `NewDrainOfAHostThatHasExitedOmitsItsEarlierMoves`.
