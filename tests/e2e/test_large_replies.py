"""A host that is short of memory must refuse a large reply before it builds it."""

import importlib

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS
from limits_harness import LIMIT_BYTES, open_channels, restart_with_limit
from native_harness import create_native_vm, needs_x86_64, wait_for_output
from test_host_in_its_last_margin import check_survival

MAX_PORT_COUNT = 131_071


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1)
    restart_with_limit(cluster, "r0h0", f"--data={LIMIT_BYTES}")
    return cluster


@pytest.fixture
def messages(api):
    return importlib.import_module("cutover.v1.api_pb2")


def get_vm_id(api, cluster, name):
    with api.Client(cluster.directory) as client:
        return client.get_vm(name).id


def call_after_refusal(cluster, method_name, request):
    """r0h0 must refuse `request` with 2 MiB left. Return the reply that it gives afterward."""
    with open_channels(cluster, "r0h0", 1) as [channel]:
        grpc.channel_ready_future(channel).result(TIMEOUT_SECONDS)
        method = channel.stream_stream(f"/cutover.v1.Cutover/{method_name}")
        with check_survival(cluster, 2), pytest.raises(grpc.RpcError) as refusal:
            list(method(iter([request.SerializeToString()]), TIMEOUT_SECONDS))
        assert refusal.value.code() == grpc.StatusCode.UNAVAILABLE
        assert "too little memory for the reply" in refusal.value.details()
        return b"".join(method(iter([request.SerializeToString()]), TIMEOUT_SECONDS))


def call_guest_after_refusal(api, messages, cluster, method_name, **fields):
    vm_id = get_vm_id(api, cluster, "web")
    if method_name == "CallGuest":
        request = messages.CallGuestRequest(
            id=vm_id, call=api.GuestCall(client_id=1, sequence=1, **fields))
        reply_type = importlib.import_module("cutover.v1.guest_pb2").GuestReply
        return reply_type.FromString(call_after_refusal(cluster, method_name, request))
    request = messages.GuestCallBatch(vm_id=vm_id, client_id=1, first_new_sequence=1,
                                      calls=[api.GuestCall(**fields)])
    [reply] = messages.GuestReplyBatch.FromString(
        call_after_refusal(cluster, method_name, request)).replies
    return reply


@pytest.mark.parametrize("method_name", ["CallGuest", "StreamGuest"])
def test_short_host_refuses_a_large_read(api, messages, cluster, method_name):
    cluster.create_guest("web", "r0h0").call("write_memory", address=MEBIBYTE - 1, hex="07")
    reply = call_guest_after_refusal(api, messages, cluster, method_name, operation="READ_MEMORY",
                                     length=MEBIBYTE)
    assert reply.data == bytes(MEBIBYTE - 1) + b"\x07"


@needs_x86_64
def test_short_host_refuses_a_long_channel_list(api, messages, cluster):
    cluster.create_vm("start", "r0h1")
    create_native_vm(cluster, "web", "misbehaving", "fill-ports")
    wait_for_output(cluster, "web", "refused")
    request = messages.ListChannelsRequest(id=get_vm_id(api, cluster, "web"))
    reply = call_after_refusal(cluster, "ListChannels", request)
    assert len(messages.ListChannelsReply.FromString(reply).channels) == MAX_PORT_COUNT
