# A cancelled drain gained losses later

**Found by** an independent, model-run test of the core.

**Symptom.** A draining host died, the drain was cancelled, and etcd restarted. The drain read `cancelled` with no loss, and later listed one, which `watch_drain` never saw.

**Cause.** No result is recorded while a VM is `unknown` or its handoff is undecided. Only a completed drain was shown as running meanwhile.

**Fix.** A cancelled one is too. Its hosts read `cancelled`, and their detail names the VM.

**Cost.** Such a drain reads `running` until the dead host restarts or is fenced.

**Test.** `test_losses_of_a_cancelled_drain_are_final` in `tests/e2e/test_drain_losses.py`.
