"""No number of API clients ends a full host, or locks its operator out."""

import importlib
import json
import os
import re
import resource
import time
from pathlib import Path

import grpc
import pytest

from harness import CUTOVER, MEBIBYTE, TIMEOUT_SECONDS, Guest, fill_memory, read_memory, wait_until
from limits_harness import (LIMIT_BYTES, MEASUREMENT_LIFETIME_SECONDS, disable_overcommit,
                            fill_host, limit_host, limit_memory, limit_resource, open_channels,
                            restart_with_limit)

CLIENT_COUNT = 300
FIND_METHOD = "/cutover.v1.Cutover/FindLocalVm"


@pytest.fixture
def pair(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2, "--directory-members", 1,
                            "--host-memory", "4GiB")
    disable_overcommit(cluster, "r0h0")
    return cluster


def start_readers(cluster):
    """Their low priority spares the other tests."""
    guests = [Guest(cluster.spawn("-n", 5, CUTOVER, "guest", "web", program="nice"))
              for _ in range(CLIENT_COUNT)]
    for guest in guests:
        guest.send("read_memory", address=0, length=1)
    return guests


def read_status_bytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


@pytest.mark.parametrize("limit_name", ["RLIMIT_DATA", "memory.limit_in_bytes"])
def test_full_host_serves_many_small_clients_and_can_be_drained(pair, limit_name):
    with limit_host(pair, limit_name):
        web = pair.create_guest("web", "r0h0", "2MiB")
        contents = fill_memory(web, 1)
        fill_host(pair, "r0h0", limit_name)
        for call in ({"op": "write_memory", "hex": contents.hex()},
                     {"op": "read_memory", "length": len(contents)}):
            pair.run("guest", "web", input_text=(json.dumps({"address": 0, **call}) + "\n") * 20)
        for guest in start_readers(pair):
            assert guest.receive()["hex"] == contents[:1].hex()
        pair.run("drain", "r0h0")
    assert read_memory(web, MEBIBYTE) == contents


def test_thread_takes_little_of_a_host_under_an_rlimit(pair):
    """gRPC starts threads on demand, so each must be cheap. They took 9.5 MiB."""
    restart_with_limit(pair, "r0h0", f"--data={LIMIT_BYTES}")
    pid = pair.get_pid("r0h0")
    assert read_status_bytes(pid, "VmData") / len(os.listdir(f"/proc/{pid}/task")) < 2 * MEBIBYTE


def test_connections_that_take_every_descriptor_do_not_lock_out_the_operator(pair):
    pair.create_vm("web", "r0h0")
    pid = pair.get_pid("r0h0")
    with limit_resource(pid, resource.RLIMIT_NOFILE, len(os.listdir(f"/proc/{pid}/fd")) + 80):
        with open_channels(pair, "r0h0", 100) as channels:
            for call in [channel.unary_unary(FIND_METHOD).future(b"", TIMEOUT_SECONDS)
                         for channel in channels]:
                call.code()
            assert "RLIMIT_NOFILE" in pair.read_log("r0h0")
            pair.run("vm", "destroy", "web")


def test_host_without_a_free_descriptor_evicts_connections_and_admits_a_vm(pair):
    pid = pair.get_pid("r0h0")
    with open_channels(pair, "r0h0", 60) as channels:
        for channel in channels:
            channel.unary_unary(FIND_METHOD)(b"", TIMEOUT_SECONDS)
        descriptor_limit = max(map(int, os.listdir(f"/proc/{pid}/fd"))) + 1
        with limit_resource(pid, resource.RLIMIT_NOFILE, descriptor_limit):
            pair.create_vm("web", "r0h0")


def test_full_host_admits_a_vm_again_after_a_flood(pair):
    restart_with_limit(pair, "r0h0", f"--data={LIMIT_BYTES}")
    resident = pair.create_guest("resident", "r0h0")
    pair.create_vm("placeholder", "r0h0", "12MiB")
    fill_host(pair, "r0h0", "RLIMIT_DATA")
    pair.run("vm", "destroy", "placeholder")
    for connection_count, request in ((60, b"\x0a\x80\x80\xc0\x01" + b"x" * 3 * MEBIBYTE),
                                      (400, b"")):
        with open_channels(pair, "r0h0", connection_count) as channels:
            for call in [channel.unary_unary(FIND_METHOD).future(request, TIMEOUT_SECONDS)
                         for channel in channels * 2]:
                call.code()
    wait_until(lambda: pair.run("vm", "create", "late", "--host", "r0h0", "--memory", "4MiB",
                                expected_status=None).returncode == 0, "r0h0 admits a VM")
    contents = fill_memory(resident, 1)
    assert read_memory(resident, MEBIBYTE) == contents


def test_oversized_request_is_refused_before_it_is_buffered(pair):
    pid = pair.get_pid("r0h0")
    with open_channels(pair, "r0h0", 1) as [channel]:
        method = channel.unary_unary(FIND_METHOD)
        method.future(b"", TIMEOUT_SECONDS).code()
        peak_bytes = read_status_bytes(pid, "VmHWM")
        call = method.future(bytes(256 * MEBIBYTE), TIMEOUT_SECONDS)
        assert call.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
        assert read_status_bytes(pid, "VmHWM") - peak_bytes < 128 * MEBIBYTE
        assert "larger than the limit of 4 MiB" in call.details()


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_pipelined_calls_finish_while_the_host_refuses_large_batches(api, pair, client_kind):
    pair.create_vm("web", "r0h0")
    pair.create_vm("blocked", "r0h0")
    messages = importlib.import_module("cutover.v1.api_pb2")
    with api.Client(pair.directory) as client, open_channels(pair, "r0h0", 1) as [channel]:
        # These hold more than any host guarantees to guest calls.
        calls = [{"operation": "TAKE_PENDING", "timeout_ms": 600_000},
                 {"operation": "WRITE_MEMORY", "data": bytes(MEBIBYTE)}]
        streams = [channel.unary_stream("/cutover.v1.Cutover/StreamGuest")(messages.GuestCallBatch(
            vm_id=client.get_vm("blocked").id, client_id=client_id, first_new_sequence=1,
            calls=[{"operation": "GET_PORT", "port": 1}, *calls]).SerializeToString())
            for client_id in range(1, 5)]
        for stream in streams:
            next(stream)
        with limit_memory(pair.get_pid("r0h0"), "RLIMIT_DATA", 22):
            time.sleep(MEASUREMENT_LIFETIME_SECONDS)
            if client_kind == "cli":
                line = json.dumps({"op": "get_port", "port": 1}) + "\n"
                output = pair.run("guest", "web", input_text=line * 5000).stdout
                assert output.count('"free"') == 5000
            else:
                with client.open_guest("web") as guest:
                    replies = guest.run_calls([api.GuestCall(operation="GET_PORT", port=1)] * 5000)
                    assert [reply.state for reply in replies] == ["free"] * 5000


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_large_calls_finish_on_a_host_that_is_in_its_last_margin(api, pair, client_kind):
    restart_with_limit(pair, "r0h0", f"--data={LIMIT_BYTES}")
    web = pair.create_guest("web", "r0h0")
    pid = pair.get_pid("r0h0")
    # The first two make a batch that such a host does not receive.
    writes = [os.urandom(size) for size in (MEBIBYTE // 2, MEBIBYTE, *[4096] * 300)]
    with api.Client(pair.directory) as client, client.open_guest("web") as guest:
        # A host whose shortage begins with less would scale its margins down.
        with limit_memory(pid, "RLIMIT_DATA", 40):
            time.sleep(MEASUREMENT_LIFETIME_SECONDS)
            web.call("get_port", port=1)
            with limit_memory(pid, "RLIMIT_DATA", 5):
                time.sleep(MEASUREMENT_LIFETIME_SECONDS)
                if client_kind == "cli":
                    output, _ = web.process.communicate("".join(
                        json.dumps({"op": "write_memory", "address": 0, "hex": data.hex()}) + "\n"
                        for data in writes), TIMEOUT_SECONDS)
                    assert output.count('"ok":true') == len(writes)
                else:
                    calls = [api.GuestCall(operation="WRITE_MEMORY", data=data) for data in writes]
                    assert [reply.error for reply in guest.run_calls(calls)] == [""] * len(writes)
    time.sleep(MEASUREMENT_LIFETIME_SECONDS)
    assert read_memory(pair.open_guest("web"), MEBIBYTE) == writes[-1] + writes[1][4096:]


def test_short_host_refuses_a_listing_that_it_cannot_hold(api, pair):
    vm_count = 12_000
    messages = importlib.import_module("cutover.v1.api_pb2")
    with open_channels(pair, "r0h1", 1) as [channel]:
        create_vm = channel.unary_unary("/cutover.v1.Cutover/CreateVm")
        for first_id in range(1, vm_count, 500):
            for call in [create_vm.future(messages.CreateVmRequest(host="r0h1", spec={
                    "id": vm_id, "name": f"vm{vm_id}", "memory_bytes": 4096}).SerializeToString())
                    for vm_id in range(first_id, first_id + 500)]:
                call.result(TIMEOUT_SECONDS)
    pid = pair.get_pid("r0h0")
    with open_channels(pair, "r0h0", 1) as [channel]:
        list_vms = channel.unary_unary("/cutover.v1.Cutover/ListVms")
        with limit_memory(pid, "RLIMIT_DATA", 10):
            time.sleep(MEASUREMENT_LIFETIME_SECONDS)
            assert "too little memory" in list_vms.future(b"", TIMEOUT_SECONDS).details()
            assert len(pair.run_json("vm", "list")) == vm_count
        wait_until(lambda: list_vms.future(b"", TIMEOUT_SECONDS).code() == grpc.StatusCode.OK,
                   "r0h0 lists the VMs")
