"""Late copies of CallGuest, which neither the CLI nor the Python client uses with this version."""

import importlib

import pytest

from harness import TIMEOUT_SECONDS
from known_issues import assert_promise, expect_violation
from test_late_commands import open_channel


@expect_violation(
    "A `CallGuest` request that the network delays until its session and 256 others have ended can "
    "run again, if it is call 1 or follows another delayed call; `StreamGuest` is not affected.")
@pytest.mark.parametrize("late_sequences", [[1], [2, 3]])
def test_late_copy_of_an_ended_session_does_not_run(api, shared_cluster, late_sequences):
    messages = importlib.import_module("cutover.v1.api_pb2")
    reader = shared_cluster.create_guest("web", "r0h0")
    with api.Client(shared_cluster.directory) as client:
        vm_id = client.get_vm("web").id

    with open_channel(shared_cluster, "r0h0") as channel:
        def call_guest(client_id, sequence, **fields):
            call = {"client_id": client_id, "sequence": sequence, **fields}
            channel.unary_unary("/cutover.v1.Cutover/CallGuest")(
                messages.CallGuestRequest(id=vm_id, call=call).SerializeToString(),
                timeout=TIMEOUT_SECONDS)

        def write_old_value(client_id, sequences):
            for sequence in sequences:
                call_guest(client_id, sequence, operation="WRITE_MEMORY", data=b"\x11")

        for client_id in range(1, 300):
            last_sequence = late_sequences[-1]
            write_old_value(client_id, range(1, last_sequence + 1))
            call_guest(client_id, last_sequence + 1, operation="END_SESSION")
        reader.call("write_memory", address=0, hex="22")
        write_old_value(1, late_sequences)
    assert_promise(reader.call("read_memory", address=0, length=1)["hex"] == "22",
                   "a late copy has overwritten a later write")
