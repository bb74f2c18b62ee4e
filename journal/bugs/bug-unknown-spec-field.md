# An unknown field in a VM's spec aborted its host at the next drain

**Found by** an independent, model-run review of the code.

**How it showed.** `CreateVm` accepted a spec with 8 KiB in a field that this version does not have. The first migration then aborted the
source.

**Cause.** Protobuf keeps unknown fields, RESERVE carries the spec twice, and a control message that exceeded one packet failed a fatal
check.

**Fix.** `CreateVm` refuses such a spec, as it does any field that would have no effect. An oversize control message is dropped instead.

**Cost.** A later client that sets a new field of the spec gets an error from this version.

**Test.** `tests/e2e/test_api_fields.py`.
