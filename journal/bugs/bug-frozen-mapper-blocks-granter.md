# A frozen mapper blocked its granter's move

- **Found by** an independent, model-run test of native guests.
- **Symptom.** A granter could not move for as long as a guest that mapped its page was frozen.
- **Cause.** The fence waited until the mapper's process had unmapped the page.
- **Fix.** Linux delivers a pending signal before a frozen task executes another instruction, so that mapper can make no further store. When the watchdog finds the runner held in the
  kernel, the page is marked dirty and the fence ends. The watchdog still verifies the unmapping after the thaw. A guest that has blocked the signal can then lose only its own
  stores, and is crashed.
- **Cost.** None. The fence takes about 50 ms in this case. The frozen guest's own move still waits, because only its process can save its registers.
- **Test.** `test_granter_moves_without_its_frozen_mapper_and_loses_no_store` in `tests/e2e/test_native_faults.py`.
