# Python reported a suspended VM as migrating

**Found by** an independent, model-run test of the guards.

**Symptom.** After its source was killed, `get_vm` said `migrating`, and `list_vms(states=["suspended"])` omitted the VM.

**Cause.** Before a fence only the two hosts can show that state, and the Python client did not ask them.

**Fix.** It derives the state as the CLI does. With a guest certificate, which may not ask about hosts, both clients give the recorded state.

**Cost.** A listing with a migrating VM asks that VM's two hosts.

**Test.** `test_python_reports_a_suspended_vm` in `tests/e2e/test_client_retries.py`.
