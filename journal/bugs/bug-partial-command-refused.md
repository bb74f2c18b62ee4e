# A large command was refused with a part applied

**Found by** reading the code behind a known limit: etcd takes 128 operations in a transaction, so a command of over about 120 hosts needs several.

| how it showed | cause | fix |
| --- | --- | --- |
| An uncordon of 200 hosts gave a definite error, such as "no host is named", with 78 of them uncordoned | A host changed between two transactions. The new plan was a refusal, and nothing recorded the first transaction | Each transaction but the last writes a mark in the command log. A later error is `ABORTED`, and says that some hosts have changed. A refusal requires that there is no mark, so a slower copy cannot add one |
| The same, after `OUT_OF_RANGE` | The client issues the command again under a new id, which has no mark | That error has the same text, and both clients remember it |
| `drain pause` succeeded during the start of a large drain, whose other hosts then moved their VMs | It skipped the hosts that the start had not reached | A pause, resume or update waits for such a command, and names it if it was interrupted. So does `drain status` |

Such a command is still not atomic: others can see a part of it, and after an unknown result a repeat completes it. A limit of 120 hosts would refuse three racks of 40 and
more, and `--max-txn-ops` is not ours to raise. `InterruptedCordonOfManyHostsIsNotAtomic` shows it.

**Cost.** One more key in the command log for each such command. A drain whose start was interrupted cannot be paused until it is repeated; it can be cancelled.

**Tests.** `RefusalAfterAPartOfTheCommandSaysSo`, `UncordonThatIsRefusedHalfwayGivesNoDefiniteError`, `PauseDoesNotSucceedForAPartOfADrain` and
`test_refusal_of_a_reissued_command_says_that_a_part_was_applied`.
