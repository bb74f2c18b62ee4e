"""Late copies of CallGuest, which neither the CLI nor the Python client uses with this version."""

import importlib

import pytest

from harness import TIMEOUT_SECONDS
from test_late_commands import open_channel


@pytest.fixture
def guest(shared_cluster):
    return shared_cluster.create_guest("web", "r0h0")


@pytest.fixture
def call_guest(api, shared_cluster, guest):
    """Return a function that sends one CallGuest for the VM of `guest`."""
    messages = importlib.import_module("cutover.v1.api_pb2")
    reply_type = importlib.import_module("cutover.v1.guest_pb2").GuestReply
    with api.Client(shared_cluster.directory) as client:
        vm_id = client.get_vm("web").id

    with open_channel(shared_cluster, "r0h0") as channel:
        def send_call(client_id, sequence, **fields):
            call = {"client_id": client_id, "sequence": sequence, **fields}
            return reply_type.FromString(channel.unary_unary("/cutover.v1.Cutover/CallGuest")(
                messages.CallGuestRequest(id=vm_id, call=call).SerializeToString(),
                timeout=TIMEOUT_SECONDS))

        yield send_call


@pytest.mark.parametrize("late_sequences", [[1], [2, 3]])
def test_late_copy_of_an_ended_session_does_not_run(guest, call_guest, late_sequences):
    def write_old_value(client_id, sequences):
        for sequence in sequences:
            call_guest(client_id, sequence, operation="WRITE_MEMORY", data=b"\x11")

    for client_id in range(1, 300):
        last_sequence = late_sequences[-1]
        write_old_value(client_id, range(1, last_sequence + 1))
        call_guest(client_id, last_sequence + 1, operation="END_SESSION")
    guest.call("write_memory", address=0, hex="22")
    write_old_value(1, late_sequences)
    assert guest.call("read_memory", address=0, length=1)["hex"] == "22"


def test_late_copy_of_a_call_that_named_an_unknown_vm_does_not_run(shared_cluster, call_guest):
    call = {"operation": "ALLOCATE_PORT", "remote": "disk"}
    assert call_guest(1, 1, **call).error == "unknown_vm"
    shared_cluster.create_guest("disk", "r0h0")
    assert call_guest(1, 1, **call).error == "unknown_vm"
    assert call_guest(1, 2, **call).port == 1
