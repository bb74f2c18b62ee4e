# A drain hid a loss, or reported one that was not its own

Found by independent, model-run tests of the operator's tools and of restores. [The counts](bug-drain-counts.md) had the same root: no one set of VM ids.

| how it showed | cause | fix |
| --- | --- | --- |
| Fence, destroy and `host remove` erased a dead host's loss | Its VMs were known only from the plan, which the removal clears | The drain's record keeps the VMs that each host had last reported |
| With a 0.4.0 source, an uncordon hid a later loss | The same | The same. At the end, the history of each lost VM also shows whether such a host moved it |
| The destroyed record of a lost VM was retired, and the loss with it | Retirement kept only the latest 4,096 records | Those of lost VMs have their own limit, 131,072 |
| A 0.4.0 host destroyed the lost VM | It sets no `was_lost` | A destruction that is newer than its owner's fence counts as a loss |
| A command that joined through a 0.4.0 host missed earlier losses | It compared incarnations with those at its own start | It counts every lost VM |
| A VM that never arrived was the drain's loss | Reservations were in the manifest like VMs | Each VM has a state there, and counts for one host of the drain |
| If nobody read the status at the end, a later crash became the drain's loss | Only a reader recorded the result | The last host does, or the cancel, uncordon, removal or fence that ends the drain |
| The drain that finished last was deleted first | The 16 highest ids were kept | The 16 latest ends are |

Recording a result at once created a new way to miss a loss: a repeated `drain` does not join a drain that has reported one, and would have started an
empty drain with exit status 0. So a result with a loss stays joinable until a client has read it.

The first version recorded the result inside the command. The swarm's check of P6 failed, since a slow copy then wrote after the command had returned.
It is now a separate step of the API.

Cost: 8 bytes for each VM in a drain's record, up to 16,384 VMs. Each drained host reads the drains and 16 members, and the last reads all. A drain
with a host that wrote no manifest scans the VM records once. A 0.5.0 source still lists reservations, so the loss of one counts for its drain. If the
last host is of an older version, the result is recorded by the next reader or uncordon.

Tests: `tests/e2e/test_drain_results.py`, `tests/e2e/test_upgrade_drains.py`, `KeepsTheRecordOfAVmThatWasLost`, `LastHostRecordsTheResult` and
`DrainThatEndedLastIsRetained`.
