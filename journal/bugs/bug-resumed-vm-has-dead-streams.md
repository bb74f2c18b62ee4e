# A VM that an operator resumed from a stale copy acknowledged writes that never applied

**Found by** an independent, model-run test of the generations, before any release had them.

**How it showed.** The design had a command, `vm resume NAME --accept-data-loss`, for a handoff whose other side died before a recovery. If that side had run the VM, a peer's next call hung for good.
The VM's own new writes were acknowledged and not applied. A resumed destination also ran at an epoch below its peers' routes, so they never reached it.

**Cause.** The copy resumed with its old sequence numbers. It waited for operations that the peer had discarded, and the peer took its new ones for duplicates.

| option | verdict |
| --- | --- |
| Break the channels that diverged | The copy does not know every peer that the dead side met, and a stream between two live VMs has no reset. Not built |
| Refuse if any peer has seen the later epoch | It needs the word of every host, including those that are silent or dead. Not built |
| Remove the command | Chosen. `vm destroy` ends such a VM, and its peers see that |

**Cost.** The surviving copy is never run, even if the dead side never ran the guest. That takes a host's death within a handoff, and a restore or a restart of all members before the handoff is decided.

**Test.** `tests/e2e/test_restore_decisions.py` checks the one way that remains.
