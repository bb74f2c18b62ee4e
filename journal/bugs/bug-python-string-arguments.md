# Python split a string into letters

**Found by** an independent, model-run test of the clients.

**Symptom.** `create_vm(arguments="abc")` passed three arguments, and `cordon_hosts()` accepted an empty selection.

**Cause.** A string is a sequence.

**Fix.** A string as `hosts` or `arguments` raises `TypeError`, and an empty selection `ValueError`.

**Cost.** None.

**Test.** `test_python_refuses_a_string_as_a_sequence_and_an_empty_selection` in `tests/e2e/test_client_retries.py`.
