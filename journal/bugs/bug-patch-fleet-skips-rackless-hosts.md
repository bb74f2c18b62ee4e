# `patch_fleet.py` skipped hosts that have no rack

- **Found by** an independent, model-run test of the clients.
- **Symptom.** The script exited with 0, and had neither patched nor named a host whose configuration has no `rack`.
- **Cause.** It iterated only over racks.
- **Fix.** Without `--rack`, it then patches each such host alone, since nothing says that they may be down together.
- **Test.** `test_hosts_without_a_rack_are_patched`.
