# A thawed guest started a cut long after etcd had stopped

- **Found by** a model's reading of the code, in an independent test of the core.
- **Symptom.** A frozen native guest was thawed while etcd was silent. Its attempt sealed and moved it, although no cut may start without etcd.
- **Cause.** The source [confirms its intent](bug-erased-intent.md) before it asks the guest to pause, and a frozen guest pauses any time later.
- **Fix.** It confirms the intent again once the guest has paused. The guest stays paused for the answer, within the usual limit of a pause, so one
  that always pauses late still moves.
- **Cost.** One more transaction for a pause that takes over 1 s.
- **Test.** `test_guest_that_is_thawed_while_etcd_is_silent_starts_no_cut`.
