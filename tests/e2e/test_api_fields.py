"""The API refuses a field that would have no effect."""

import importlib

import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS


def test_fields_that_would_be_ignored_are_refused(api, shared_cluster):
    messages = importlib.import_module("cutover_client.client").api_pb2
    connection = api.connection.Connection(shared_cluster.directory, TIMEOUT_SECONDS)
    address = shared_cluster.get_addresses("r0h0")["api_address"]

    def call_method(method, **fields):
        request = getattr(messages, f"{method}Request")(**fields)
        return connection.call_host(address, f"Cutover/{method}", request,
                                    getattr(messages, f"{method}Reply"), TIMEOUT_SECONDS)

    spec = {"id": 7, "name": "web", "memory_bytes": MEBIBYTE}
    with pytest.raises(api.CutoverError, match="arguments"):
        call_method("CreateVm", spec=spec, host="r0h0", arguments=[b"-v"])
    # Field 100, with 8,192 bytes.
    extended_spec = messages.CreateVmRequest(spec=spec).spec
    extended_spec.MergeFromString(b"\xa2\x06\x80\x40" + bytes(8192))
    with pytest.raises(api.CutoverError, match="field number 100"):
        call_method("CreateVm", spec=extended_spec, host="r0h0")
    for _ in range(2):
        call_method("CreateVm", spec=spec, host="r0h0")
    with pytest.raises(api.CutoverError, match="another spec"):
        call_method("CreateVm", spec={**spec, "memory_bytes": 2 * MEBIBYTE}, host="r0h0")
    for method in ("GetVm", "FindLocalVm"):
        call_method(method, id=7, name="web")
        with pytest.raises(api.CutoverError, match="is named 'web', not 'disk'"):
            call_method(method, id=7, name="disk")
    connection.close()
