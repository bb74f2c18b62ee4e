"""Drives a full host past each limit of docs/reference.md, while another host is drained into it.

What one step leaves behind stays, so the later ones meet a host that has less than its headroom.
"""

import collections
import contextlib
import importlib
import itertools
import json

import grpc
import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, is_running, read_memory, wait_until
from limits_harness import disable_overcommit, fill_host, limit_host, open_channels, start_calls
from test_guest_names import pause_node

TENANTS = ["tenant0", "tenant1", "tenant2"]
PEERS = [f"peer{index}" for index in range(16)]
ARRIVALS = [f"arrival{index}" for index in range(8)]
WRITE_COUNT = 300
SERVICE = "/cutover.v1.Cutover/"


def format_request(op, **fields):
    return json.dumps({"op": op, **fields}) + "\n"


class LimitDriver:
    """Each `exceed_` method asserts that the host has refused some of its load."""

    def __init__(self, cluster, vm_ids):
        self.cluster = cluster
        self.vm_ids = vm_ids
        self.messages = importlib.import_module("cutover.v1.api_pb2")
        self.client_ids = itertools.count(1)

    def exceed_table(self, op, limit, **fields):
        """The VM names itself, and etcd is paused, so that no call waits for a name."""
        guest = self.cluster.open_guest("tenant0")
        guest.request("grant", remote="tenant0", page=0, writable=True)
        with pause_node(self.cluster, "etcd0"):
            output, _ = guest.process.communicate(
                format_request(op, remote="tenant0", **fields) * (limit + 1), TIMEOUT_SECONDS)
        assert output.count("\n") == limit + 1 and "table_full" in output

    def exceed_tables(self):
        self.exceed_table("allocate_port", 131_071)
        self.exceed_table("grant", 1_048_575, page=0, writable=True)
        self.exceed_table("map", 1_048_575, ref=1)

    def prepare_writers(self, directory):
        """Return a file for each peer, with more writes to it than a send log holds."""
        guest = self.cluster.open_guest("tenant1")
        paths = []
        for peer in PEERS:
            grant = format_request("grant", remote="tenant1", page=0, writable=True)
            ref = json.loads(self.cluster.run("guest", peer, input_text=grant).stdout)["ref"]
            handle = guest.call("map", remote=peer, ref=ref)["handle"]
            paths.append(directory / peer)
            paths[-1].write_text("".join(
                format_request("write_grant", handle=handle, offset=0,
                               hex=(index.to_bytes(2, "big") * 2048).hex())
                for index in range(1, WRITE_COUNT + 1)))
        return paths

    def start_call(self, channel, vm, **fields):
        request = self.messages.CallGuestRequest(
            id=self.vm_ids[vm], call={"client_id": next(self.client_ids), "sequence": 1, **fields})
        return channel.unary_unary(SERVICE + "CallGuest").future(request.SerializeToString(),
                                                                 TIMEOUT_SECONDS)

    def start_stream(self, channel, vm, calls):
        request = self.messages.GuestCallBatch(vm_id=self.vm_ids[vm], first_new_sequence=1,
                                               client_id=next(self.client_ids), calls=calls)
        return channel.unary_stream(SERVICE + "StreamGuest")(request.SerializeToString(),
                                                             TIMEOUT_SECONDS)

    def exceed_waiting_calls(self, channel):
        """More than one VM takes, and than the host does."""
        calls = [self.start_call(channel, vm, operation="TAKE_PENDING", timeout_ms=3000)
                 for vm in ["tenant0"] * 4097 + ["tenant2"] * 4097]
        assert_some_are_refused(calls)

    def exceed_streams(self, channel):
        wait = {"operation": "TAKE_PENDING", "timeout_ms": 3000}
        write = {"operation": "WRITE_MEMORY", "data": bytes(MEBIBYTE)}
        for count, calls in ((4097, [wait]), (1, [wait] * 4097), (8, [wait] + [write] * 3)):
            streams = [self.start_stream(channel, "tenant0", calls) for _ in range(count)]
            for stream in streams:
                with contextlib.suppress(grpc.RpcError):
                    list(stream)
            assert_some_are_refused(streams)

    def exceed_clients(self, channel):
        """Their stored replies pass 16 MiB too."""
        calls = []
        for _ in range(17):
            calls += [self.start_call(channel, "tenant2", operation="READ_MEMORY", length=2048)
                      for _ in range(1000)]
            calls[-1].code()
        assert_some_are_refused(calls)

    def exceed_request_sizes_and_connections(self):
        with open_channels(self.cluster, "r0h0", 300) as channels:
            assert_some_are_refused([
                self.start_call(channel, "tenant0", operation="WRITE_MEMORY", data=bytes(size))
                for channel, size in zip(channels, [MEBIBYTE, 5 * MEBIBYTE] * 15 + [1] * 270)])


def start_writer(cluster, requests_path):
    return start_calls(cluster, "tenant1", requests_path, requests_path.with_suffix(".replies"))


def start_writers(cluster, request_paths):
    """Return once a write of the first writer waits in a send log for the paused host r0h2.

    The others race the load that follows, and the host may refuse each of their writes.
    """
    def is_write_waiting():
        return any(name.startswith("cutover_stalled_send_seconds") and f'"{PEERS[0]}"' in name
                   for name in cluster.read_metrics("r0h0"))

    assert not is_write_waiting()
    first_writer = start_writer(cluster, request_paths[0])
    wait_until(is_write_waiting, "r0h0 has accepted a write")
    return [first_writer] + [start_writer(cluster, path) for path in request_paths[1:]]


def find_last_acknowledged_write(requests_path):
    """Return its index from 1, or 0. A write that the host refuses has no effect."""
    lines = requests_path.with_suffix(".replies").read_text().splitlines()
    return max((index for index, line in enumerate(lines, 1) if json.loads(line)["ok"]), default=0)


def assert_some_are_refused(calls):
    counts = collections.Counter(call.code() for call in calls)
    assert grpc.StatusCode.DEADLINE_EXCEEDED not in counts
    assert counts[grpc.StatusCode.RESOURCE_EXHAUSTED] + counts[grpc.StatusCode.UNAVAILABLE] > 0


@pytest.mark.parametrize("limit_name", ["RLIMIT_DATA", "memory.limit_in_bytes"])
def test_full_host_loses_nothing_at_each_limit_and_recovers(api, start_cluster, tmp_path,
                                                            limit_name):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 3, "--directory-members", 1,
                            "--host-memory", "4GiB")
    disable_overcommit(cluster, "r0h0")
    with limit_host(cluster, limit_name):
        pid = cluster.get_pid("r0h0")
        for names, host in ((TENANTS, "r0h0"), (PEERS, "r0h2")):
            for name in names:
                cluster.create_vm(name, host)
        contents = {name: fill_memory(cluster.create_guest(name, "r0h1", "4MiB"), 1)
                    for name in ARRIVALS}
        contents["resident"] = fill_memory(cluster.create_guest("resident", "r0h0"), 1)
        with api.Client(cluster.directory) as client:
            driver = LimitDriver(cluster, {name: client.get_vm(name).id for name in TENANTS})
        request_paths = driver.prepare_writers(tmp_path)
        cluster.create_vm("placeholder", "r0h0", "8MiB")
        fill_host(cluster, "r0h0", limit_name)
        cluster.run("vm", "destroy", "placeholder")
        cluster.run("host", "cordon", "r0h2")
        cluster.run("drain", "r0h1", "--detach")
        wait_until(lambda: limit_name in cluster.read_log("r0h1"), "r0h0 has refused a VM")

        with pause_node(cluster, "r0h2"):
            driver.exceed_tables()
            writers = start_writers(cluster, request_paths)
            with open_channels(cluster, "r0h0", 1) as [channel]:
                driver.exceed_waiting_calls(channel)
                driver.exceed_streams(channel)
                driver.exceed_clients(channel)
            driver.exceed_request_sizes_and_connections()
        # A client waits for a dead host without limit.
        assert is_running(pid)
        for writer in writers:
            writer.wait(TIMEOUT_SECONDS)
        assert is_running(pid)

        for name in ("tenant0", "tenant2", "r0h0-0", "r0h0-1"):
            cluster.run("vm", "destroy", name)
        cluster.run("drain", "r0h1")
        for name, expected in contents.items():
            assert cluster.get_vm(name)["host"] == "r0h0"
            assert read_memory(cluster.open_guest(name), MEBIBYTE) == expected
    last_writes = [find_last_acknowledged_write(path) for path in request_paths]
    assert last_writes[0] > 0
    for peer, index in zip(PEERS, last_writes):
        assert read_memory(cluster.open_guest(peer), 4096) == index.to_bytes(2, "big") * 2048
    assert {vm["state"] for vm in cluster.run_json("vm", "list")} == {"running"}
