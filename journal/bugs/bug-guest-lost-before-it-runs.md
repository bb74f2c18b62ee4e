# A native guest is lost if its destination dies just before the gate opens

**Found by** an independent, model-run test of handoffs.

**How it showed.** The destination was killed while RESUMED was in flight. The source freed its copy, and the guest was `lost` although it
had executed nothing there.

**Cause.** RESUMED makes the source give up its copy for good, and a native guest executes only once the answer, CONFIRM, has arrived.

**Fix.** None is possible. A destination that dies just before it learns that the source will never resume leaves the same evidence as one that
learned it and acknowledged a write. `tools/check_gate_window.py` enumerates every pattern of loss and death over seven steps, for parties that
send their whole history and with the source and the directory as one party. Whichever step opens the gate, the window is two message delays.
From RESUMED to CONFIRM is two message delays, so the window is already as short as it can be. `tools/check_handoff_model.py` requires
recovery from every earlier death.

| alternative | result |
| --- | --- |
| The source keeps its copy after CONFIRM, and resumes once the destination is fenced | Undoes what a peer has seen: the model's mutant `reclaim_after_confirm` |
| A further round trip, or a gate that only the directory opens | The test would pass, because the window moves to a later message. It is no shorter, and every peer waits longer |
| The source asks the peers whether they have seen the new epoch | An API client or a reader of the console cannot be asked, and one dead peer would suspend the VM. Argued only |
| The guest runs behind the gate, as the other kind does | It would have "run" in the window, and be lost all the same. A runner that died in the window could no longer be replaced. Argued only |

**Test.** `test_source_resumes_a_guest_that_never_ran_on_its_dead_destination` in `tests/e2e/test_native_faults.py`, which is expected to
fail.
