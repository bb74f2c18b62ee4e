# A rebind without effect changed the port's remote VM

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A native guest rebound a port to a destroyed VM and got `CUTOVER_REMOTE_GONE`. The port stayed bound, but a later same-host store
  overtook a notification on it.
- **Cause.** The SDK set `port->remote` as soon as it had queued the call, so it counted later calls toward the wrong VM.
- **Fix.** A rebind waits until the daemon has started it, as a close does, and changes `port->remote` only if it did start.
- **Cost.** A rebind takes one round trip to the daemon. Images need a new link.
- **Test.** `test_rebind_without_effect_keeps_the_remote_vm` in `tests/e2e/test_native_calls.py`.
