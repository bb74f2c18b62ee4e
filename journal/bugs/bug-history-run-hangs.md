# Open: one history run hung in its last checks

- **Found by** an independent, model-run history check of 0.5.0, with seed 910901.
- **Symptom.** The run hung for 90 s. 31 further runs did not.
- **Cause.** Unknown. No fix is known to address it.
- **Test.** None.
