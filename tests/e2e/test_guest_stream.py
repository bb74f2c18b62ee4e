"""Pipelined guest calls, through `cutover guest`, the Python client and plain gRPC."""

import contextlib
import importlib
import json
import os
import signal
import time
from pathlib import Path

import grpc
import pytest

from harness import TIMEOUT_SECONDS, wait_until
from pipelined_calls import create_vms, run_scripts

HOSTS = ("r0h0", "r0h1", "r1h0", "r1h1")


def test_pipelined_calls_take_effect_once_while_all_vms_migrate(api, shared_cluster):
    create_vms(shared_cluster)
    with run_scripts(api, shared_cluster) as wait_for_progress:
        for round_index in range(1, 16):
            for name, stride in (("command", 1), ("library", 1), ("disk", 3)):
                shared_cluster.run("migrate", name, "--to", HOSTS[round_index * stride % 4])
            wait_for_progress()


def test_calls_that_wait_for_a_paused_peer_move_with_their_vm(api, cluster):
    create_vms(cluster)
    cluster.run("migrate", "disk", "--to", "r1h1")
    with run_scripts(api, cluster):
        cluster.send_signal("r1h1", signal.SIGSTOP)
        for name in ("command", "library"):
            cluster.run("migrate", name, "--to", "r0h1")
        cluster.send_signal("r1h1", signal.SIGCONT)


def list_client_ports(cluster, host):
    """Return the remote ports of the established connections to the host's API."""
    api_port = int(cluster.get_addresses(host)["api_address"].rsplit(":", 1)[1])
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {row[2] for row in rows if row[1].endswith(f":{api_port:04X}") and row[3] == "01"}


def test_connections_are_renewed_under_calls_and_around_a_waiting_one(api, cluster):
    config = cluster.get_node_directory("r0h0") / "config.toml"
    setting = 'max_api_connection_age = "1s"'
    config.write_text(config.read_text().replace("[tls]", f"[tls]\n{setting}"))
    cluster.run("cluster", "restart", "r0h0")
    create_vms(cluster)
    with run_scripts(api, cluster) as wait_for_progress:
        for _ in range(2):
            # A client has no connection between the end of one and the start of the next.
            old_ports = wait_until(
                lambda: len(ports := list_client_ports(cluster, "r0h0")) >= 2 and ports,
                "at least two connections are established")
            wait_until(lambda: not old_ports & list_client_ports(cluster, "r0h0"),
                       "every connection is replaced")
            wait_for_progress()

    waiter = cluster.create_guest("waiter", "r0h0")
    port = waiter.call("allocate_port", remote="disk")["port"]
    disk = cluster.open_guest("disk")
    disk_port = disk.call("bind", remote="waiter", remote_port=port)["port"]
    waiter.send("take_pending", timeout_ms=TIMEOUT_SECONDS * 1000)
    time.sleep(1.5)
    disk.call("notify", port=disk_port)
    assert waiter.receive()["ports"] == [port]


def test_piped_calls_see_the_effects_of_earlier_ones(shared_cluster):
    disk = shared_cluster.create_guest("disk", "r0h0")
    shared_cluster.create_vm("web", "r1h0")
    disk.call("allocate_port", remote="web")
    disk.call("grant", remote="web", page=0, writable=True)
    lines = ['{"op": "map", "remote": "disk", "ref": 1}',
             '{"op": "write_grant", "handle": 1, "offset": 0, "hex": "2a"}',
             '{"op": "bind", "remote": "nobody", "remote_port": 1}',
             '{"op": "bind", "remote": "disk", "remote_port": 1}',
             '{"op": "notify"}',
             '{"op": "notify", "port": 1}',
             '{"op": "notify", "port": 2}',
             '{"op": "unmap", "handle": 1}',
             '{"op": "take_pending"}']
    output = shared_cluster.run("guest", "web", input_text="\n".join(lines)).stdout
    assert [reply.get("error") for reply in map(json.loads, output.splitlines())] == [
        None, None, "unknown_vm", None, "invalid_request", None, "invalid_port", None, None]
    assert disk.call("read_memory", address=0, length=1)["hex"] == "2a"
    assert disk.call("take_pending")["ports"] == [1]


def test_plain_grpc_stream_gets_replies_or_an_error_that_names_the_cause(api, shared_cluster):
    messages = importlib.import_module("cutover.v1.api_pb2")
    shared_cluster.create_vm("web", "r0h0")
    address = shared_cluster.get_addresses("r0h0")["api_address"]
    call = api.GuestCall(operation="GET_PORT", port=1)
    read = api.GuestCall(operation="READ_MEMORY", length=1)
    with api.Client(shared_cluster.directory) as client:
        vm_id = client.get_vm("web").id

    def count_replies(*later_batches, **fields):
        """Send the batches, and close the sending side."""
        first = messages.GuestCallBatch(**{
            "vm_id": vm_id, "client_id": int.from_bytes(os.urandom(7)), "first_new_sequence": 1,
            **fields})
        with contextlib.closing(
                api.connection.Connection(shared_cluster.directory, TIMEOUT_SECONDS)) as connection:
            batches = connection.open_stream(
                address, "Cutover/StreamGuest", iter([first.SerializeToString(), *later_batches]),
                messages.GuestReplyBatch)
            return sum(len(batch.replies) for batch in batches)

    assert count_replies(calls=[call] * 4096) == 4096
    assert count_replies(calls=[call, read]) == 2
    for later_batches, fields, expected_text in (
            ([], {"client_id": 0}, "client_id must not be 0"),
            ([], {"first_new_sequence": 0}, "first_new_sequence is 0"),
            ([], {"vm_id": vm_id ^ 1}, "not on this host"),
            ([], {"calls": [call] * 4097}, "4097 unconfirmed calls"),
            ([], {"calls": [call] * 9000}, "more than 8192 fields"),
            ([], {"calls": [api.GuestCall(data=bytes(3 << 20))]}, "3145728 bytes"),
            ([], {"calls": [read, call]}, "call 2 waits for earlier replies"),
            ([b"\xff" * 8], {}, "not a valid cutover.v1.GuestCallBatch"),
            ([messages.GuestCallBatch(confirmed_sequence=5).SerializeToString()], {},
             "confirmed_sequence is 5")):
        with pytest.raises(grpc.RpcError, match=expected_text):
            count_replies(*later_batches, **fields)
