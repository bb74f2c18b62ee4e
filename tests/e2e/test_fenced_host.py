"""A host that is fenced although it still exists."""

import signal
import time

import grpc
import pytest

from harness import TIMEOUT_SECONDS
from test_late_commands import open_channel


def test_host_that_was_fenced_during_a_pause_acknowledges_nothing(cluster):
    guests = [cluster.create_guest(f"web{index}", "r0h0") for index in range(4)]
    for guest in guests:
        guest.call("write_memory", address=0, hex="01")
    cluster.send_signal("r0h0", signal.SIGSTOP)
    for guest in guests:
        guest.send("write_memory", address=0, hex="02")
    # Each call now reaches the host's socket. Its client is paused, or it would learn of the fence.
    time.sleep(0.2)
    for guest in guests:
        guest.process.send_signal(signal.SIGSTOP)
    cluster.run("host", "fence", "r0h0")
    cluster.send_signal("r0h0", signal.SIGCONT)

    cluster.wait_for_exit("r0h0")
    for guest in guests:
        guest.process.send_signal(signal.SIGCONT)
    assert [guest.receive()["ok"] for guest in guests] == [False] * len(guests)


def test_fence_that_names_no_incarnation_needs_a_request_id(cluster, api):
    from cutover.v1 import api_pb2

    cluster.kill("r1h1")
    with open_channel(cluster, "r0h0") as channel:
        fence = channel.unary_unary("/cutover.v1.Cutover/FenceHost",
                                    api_pb2.FenceHostRequest.SerializeToString)
        with pytest.raises(grpc.RpcError, match="incarnation and request_id are both 0"):
            fence(api_pb2.FenceHostRequest(host="r1h1"), timeout=TIMEOUT_SECONDS)
        assert cluster.get_hosts()["r1h1"]["state"] == "unreachable"
        fence(api_pb2.FenceHostRequest(host="r1h1", request_id=1), timeout=TIMEOUT_SECONDS)
    assert cluster.get_hosts()["r1h1"]["state"] == "fenced"
