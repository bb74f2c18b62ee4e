# An attempt whose state never arrived never ended

- **Found by** an independent, model-run test of the core.
- **Symptom.** A filter dropped large UDP packets and passed small ones. An attempt hung for nine minutes.
- **Cause.** The destination answered every keepalive, and a round's state had no timeout of its own.
- **Fix.** After 10 s and 16 repeats without progress, the attempt ends with that cause. The VM still cannot move over such a path.
- **Cost.** A link that carries less than about 20 KB/s of state fails its attempts too.
- **Test.** `HandoffTimeoutTest.AttemptWhoseStateNeverArrivesEndsWithItsCause`.
