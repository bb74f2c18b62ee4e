# A native guest is lost if its destination dies just before the gate opens

**Found by** an independent, model-run test of handoffs.

**How it showed.** The destination was killed while RESUMED was in flight. The source freed its copy, and the guest was `lost` although it
had executed nothing there.

**Cause.** RESUMED makes the source give up its copy for good, and a native guest executes only once the answer, CONFIRM, has arrived.

**Fix.** None is possible. The destination may acknowledge an operation only when it knows that the source will never resume, so some
message or directory write tells it so. A destination that dies just before it receives that message looks the same to the source as one
that received it and acknowledged a write. If the source resumed, it would lose that write in the second case. A further round trip, or a
gate that only the directory opens, moves the window and keeps its length. Running the guest behind the gate, as the other kind of guest
does, would make the old wording of P4 true and save no guest. The model does not show this yet, so P4 keeps its wording and the bug stays open.

**Test.** `test_source_resumes_a_guest_that_never_ran_on_its_dead_destination` in `tests/e2e/test_native_faults.py`, which is expected to
fail.
