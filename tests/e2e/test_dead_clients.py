"""A client that dies, stalls or loses its connection loses no notification, and harms no VM."""

import importlib
import itertools
import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import test_late_commands
from harness import CUTOVER, MEBIBYTE, TIMEOUT_SECONDS, Guest, open_channel, run_program, wait_until
from proxy_harness import CallError
from test_guest_stream import list_client_ports

TIMEOUT_MS = TIMEOUT_SECONDS * 1000


@pytest.fixture
def notify_web(shared_cluster):
    """A function that makes port 1 of the VM `web` pending."""
    web, disk = shared_cluster.create_guest("web", "r0h0"), shared_cluster.create_guest(
        "disk", "r0h1")
    _, disk_port = open_channel(web, "web", disk, "disk")
    assert web.close() == 0
    return lambda: disk.call("notify", port=disk_port)


def start_waiting_take(guest):
    """Return once the host has the call: it starts the lines of one write in one slice."""
    guest.process.stdin.write("".join(json.dumps(request) + "\n" for request in (
        {"op": "get_port", "port": 1}, {"op": "take_pending", "timeout_ms": 10 * TIMEOUT_MS})))
    guest.process.stdin.flush()
    assert guest.receive()["ok"]


def take_as_new_client(cluster, timeout_ms=TIMEOUT_MS // 3):
    return cluster.open_guest("web").call("take_pending", timeout_ms=timeout_ms)["ports"]


@pytest.mark.parametrize("does_vm_move", [False, True])
def test_silent_client_keeps_no_notification(shared_cluster, notify_web, does_vm_move):
    silent_guest = shared_cluster.open_guest("web")
    start_waiting_take(silent_guest)
    silent_guest.process.send_signal(signal.SIGSTOP)
    os.waitpid(silent_guest.process.pid, os.WUNTRACED)
    notify_web()
    if does_vm_move:
        shared_cluster.run("migrate", "web")
    assert take_as_new_client(shared_cluster) == [1]


def test_host_closes_the_connection_of_a_silent_client(cluster):
    guest = cluster.create_guest("web", "r0h0")
    start_waiting_take(guest)
    guest.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: not list_client_ports(cluster, "r0h0"), "the host has no API connection")
    guest.process.send_signal(signal.SIGCONT)
    other = cluster.open_guest("web")
    port = other.call("bind", remote="web",
                      remote_port=other.call("allocate_port", remote="web")["port"])["port"]
    assert guest.receive()["ports"] == [port]


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
@pytest.mark.parametrize("arguments", ["guest web", "vm list --json", "vm show web", "--version"])
def test_command_fails_if_it_cannot_write(shared_cluster, notify_web, arguments, redirection):
    notify_web()
    result = run_program(["sh", "-c", f'exec "$0" {arguments} {redirection}', CUTOVER], 1,
                         '{"op": "take_pending"}\n', shared_cluster.environment)
    assert "write to standard output" in result.stderr
    assert take_as_new_client(shared_cluster) == [1]


@pytest.mark.parametrize("redirection", ["<&-", "</"])
def test_guest_fails_if_it_cannot_read(shared_cluster, notify_web, redirection):
    result = run_program(["sh", "-c", f'exec "$0" guest web {redirection}', CUTOVER], 1,
                         environment=shared_cluster.environment)
    assert "read the input" in result.stderr


def test_client_that_dies_of_sigpipe_keeps_no_notification(shared_cluster, notify_web):
    guest = shared_cluster.open_guest("web")
    start_waiting_take(guest)
    guest.process.stdout.close()
    notify_web()
    assert guest.process.wait(TIMEOUT_SECONDS) == -signal.SIGPIPE
    assert take_as_new_client(shared_cluster) == [1]


def test_python_guest_keeps_no_notification_that_it_did_not_yield(api, shared_cluster, notify_web):
    call_type = importlib.import_module("cutover.v1.guest_pb2").GuestCall
    notify_web()
    with api.Client(shared_cluster.directory) as client:
        with client.open_guest("web") as guest:
            next(guest.run_calls([call_type(operation="GET_PORT", port=1),
                                  call_type(operation="TAKE_PENDING")]))
        with client.open_guest("web") as guest:
            assert guest.take_pending(TIMEOUT_SECONDS // 3) == [1]
    assert take_as_new_client(shared_cluster, timeout_ms=0) == []


@pytest.mark.parametrize("end_iterator", [lambda replies: replies.close(), list],
                         ids=["freed", "exhausted"])
def test_python_iterator_that_has_no_reply_left_disturbs_no_later_one(api, shared_cluster,
                                                                      end_iterator):
    call = importlib.import_module("cutover.v1.guest_pb2").GuestCall(
        operation="ALLOCATE_PORT", remote="web")
    shared_cluster.create_guest("web", "r0h0")
    with api.Client(shared_cluster.directory) as client, client.open_guest("web") as guest:
        first_replies = guest.run_calls([call])
        assert next(first_replies).port == 1
        later_replies = guest.run_calls([call] * 200)
        assert next(later_replies).port == 2
        assert not end_iterator(first_replies)
        assert [reply.port for reply in later_replies] == list(range(3, 202))
        assert guest.take_pending(0) == []


def test_cli_leaves_a_connection_that_died_silently(shared_cluster, notify_web, proxied_fleet):
    relay = proxied_fleet.insert_relay("r0h0")
    guest = Guest(shared_cluster.spawn("guest", "web", "--cluster", proxied_fleet.directory))
    start_waiting_take(guest)
    relay.drop_connections()
    notify_web()
    assert guest.receive()["ports"] == [1]


def test_python_leaves_a_connection_that_died_silently(api, notify_web, proxied_fleet):
    relay = proxied_fleet.insert_relay("r0h0")
    results = []
    with api.Client(proxied_fleet.directory) as client:
        guest = client.open_guest("web")
        # The next call reuses the stream, which is on a connection that no longer delivers replies.
        relay.drop_connections()
        notify_web()
        threading.Thread(target=lambda: results.append(guest.take_pending()), daemon=True).start()
        assert wait_until(lambda: results, "take_pending has returned") == [[1]]


def test_python_keeps_a_connection_that_waits_in_a_backlog(api, shared_cluster, proxied_fleet):
    shared_cluster.create_vm("web", "r0h0")
    relay = proxied_fleet.insert_relay("r0h0")
    relay.connect_delay_seconds = 2
    with api.Client(proxied_fleet.directory) as client, client.open_guest("web") as guest:
        assert guest.take_pending(0) == []
    # Besides its listener, the relay has two sockets for each connection.
    assert len(relay.sockets) // 2 <= 3


def test_slow_connection_is_not_taken_for_a_dead_one(api, shared_cluster, proxied_fleet):
    guest_arguments = ("guest", shared_cluster.create_vm("web", "r0h0"), "--cluster")
    proxied_fleet.insert_relay("r0h0").bytes_per_second = MEBIBYTE / 12
    cli_guest = Guest(shared_cluster.spawn(*guest_arguments, proxied_fleet.directory))
    cli_guest.send("read_memory", address=0, length=MEBIBYTE)
    results = []
    with api.Client(proxied_fleet.directory) as client:
        guest = client.open_guest("web")
        threading.Thread(target=lambda: results.append(guest.read_memory(0, MEBIBYTE)),
                         daemon=True).start()
        assert cli_guest.receive()["ok"]
        assert wait_until(lambda: results, "read_memory has returned") == [bytes(MEBIBYTE)]


@pytest.fixture
def open_stream(api, shared_cluster, notify_web):
    """A function that starts a StreamGuest call for `web`. Its replies are not parsed."""
    messages = importlib.import_module("cutover.v1.api_pb2")
    with api.Client(shared_cluster.directory) as client:
        vm_id = client.get_vm("web").id

    def start_call(client_id, first_calls, *later_batches):
        header = messages.GuestCallBatch(vm_id=vm_id, client_id=client_id, first_new_sequence=1)
        return channel.stream_stream("/cutover.v1.Cutover/StreamGuest")(
            iter([header.SerializeToString() + first_calls, *later_batches]),
            timeout=TIMEOUT_SECONDS)

    start_call.encode = lambda *calls: messages.GuestCallBatch(calls=calls).SerializeToString()
    with test_late_commands.open_channel(shared_cluster, "r0h0") as channel:
        yield start_call


def test_vm_moves_with_the_results_of_many_dead_clients(shared_cluster, open_stream):
    calls = open_stream.encode(*[{"operation": "UNMASK", "port": 1}] * 4096)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda client_id: list(open_stream(client_id, calls)), range(1, 1001)))
    wait_until(lambda: shared_cluster.run("migrate", "web", expected_status=None).returncode == 0,
               "web has moved")


@pytest.mark.parametrize("padding", ["unknown_field", "overwritten_field"])
def test_stream_limit_counts_every_byte_that_a_call_holds(api, open_stream, padding):
    call_type = importlib.import_module("cutover.v1.guest_pb2").GuestCall
    data_field = call_type(data=bytes(MEBIBYTE)).SerializeToString()
    # The tags of field 100 and field 15, each followed by its length.
    call = (b"\xa2\x06" + data_field[1:] if padding == "unknown_field"
            else data_field + b"\x7a\x01\x00")
    # Field 6, with the length as a varint of three bytes.
    batch = bytes([0x32, len(call) & 127 | 128, len(call) >> 7 & 127 | 128, len(call) >> 14]) + call
    wait = open_stream.encode({"operation": "TAKE_PENDING", "timeout_ms": TIMEOUT_MS // 9})
    with pytest.raises(grpc.RpcError) as error:
        list(open_stream(1, wait, *[batch] * 4))
    assert error.value.code().name in ("RESOURCE_EXHAUSTED", "INVALID_ARGUMENT")


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_delayed_stream_of_a_forgotten_client_runs_no_call(
        api, shared_cluster, notify_web, proxied_fleet, client_kind):
    held_batches, client_ids = [], itertools.count(1)

    def hold_second_stream(host, requests, forward):
        first_batch = next(requests)
        batch = proxied_fleet.messages.GuestCallBatch.FromString(first_batch)
        if batch.confirmed_sequence == 0:
            yield next(forward(iter([first_batch])))
        elif not held_batches:
            # As if the client had replaced the first stream before it made these calls.
            batch.first_new_sequence = batch.confirmed_sequence + 1
            held_batches.append(batch.SerializeToString())
        else:
            yield from forward(itertools.chain([first_batch], requests))
        raise CallError("UNAVAILABLE", is_answer=False)

    def write_twice():
        if client_kind == "python":
            with api.Client(proxied_fleet.directory) as client, client.open_guest("web") as guest:
                guest.write_memory(0, b"\x11")
                guest.write_memory(0, b"\x22")
        else:
            proxied_fleet.run("guest", "web", input_text="".join(
                json.dumps({"op": "write_memory", "address": 0, "hex": value}) + "\n"
                for value in ("11", "22")))

    def end_many_sessions():
        with api.Client(shared_cluster.directory) as client:
            request = proxied_fleet.messages.CallGuestRequest(id=client.get_vm("web").id)
        with test_late_commands.open_channel(shared_cluster, "r0h0") as channel:
            for client_id in itertools.islice(client_ids, 300):
                for sequence, operation in enumerate(("GET_PORT", "END_SESSION"), 1):
                    request.call.CopyFrom(type(request.call)(
                        client_id=client_id, sequence=sequence, operation=operation))
                    channel.unary_unary("/cutover.v1.Cutover/CallGuest")(
                        request.SerializeToString(), timeout=TIMEOUT_SECONDS)

    proxied_fleet.hooks["StreamGuest"] = hold_second_stream
    # From now on the VM challenges each stream that continues a session.
    end_many_sessions()
    write_twice()
    reader = shared_cluster.open_guest("web")
    assert reader.call("read_memory", address=0, length=1)["hex"] == "22"
    reader.call("write_memory", address=0, hex="33")
    end_many_sessions()
    with test_late_commands.open_channel(shared_cluster, "r0h0") as channel:
        next(channel.stream_stream("/cutover.v1.Cutover/StreamGuest")(iter(held_batches)))
    assert reader.call("read_memory", address=0, length=1)["hex"] == "33"
