# A restored directory denied a live VM, and gave its name away

Found by an independent, model-run test of restores, and for `vm destroy` by a model's reading of the code. In each case the VM was newer than the backup, and its host had not yet repaired the record.

| how it showed | fix |
| --- | --- |
| Its client got a final `vm_destroyed`, and a peer that named it got `unknown_vm` | A missing record or name is UNAVAILABLE until the directory opens. A host that knows the name asks the VM's host instead |
| `vm destroy` took "not found" for success | The same |
| `vm create` gave its name to a second VM, whose client then read the first one's memory | A creation is refused until the directory opens. The clients repeat it |
| `vm list` omitted it, with exit status 0 | A list fails unless the directory was open throughout. The CLI still prints what is known |

The cause was one: NOT_FOUND did not tell a VM that never existed from one that the directory had forgotten. A name that is present can be wrong too, as the backup's for a VM that was destroyed since.
So while the directory recovers, a name resolves only to a VM that a host has claimed.

The first fix let a list succeed once no recorded host was awaited. A second model-run test got an empty list from an empty etcd, before any host had written its record. It also noted that a lagging member
could serve records from before the opening, whose missing claims would read as losses. Such a page is now read again through etcd's log.

Cost: these requests wait for at least 10 s after all members of etcd have restarted, and until each dead host is fenced.

Tests: `tests/e2e/test_restore_names.py`, `test_restore_recovery.py`, and `src/core/directory/recovery/recovery_answer_test.cc`.
