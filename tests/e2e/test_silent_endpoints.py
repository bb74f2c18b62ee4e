"""Commands succeed through a healthy endpoint while others accept calls and never answer."""

import contextlib
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, run_program
from test_late_commands import open_channel

SILENT_ENDPOINT_COUNT = 8


class Endpoint(grpc.GenericRpcHandler):
    """A plaintext server on `port_count` ports that passes each call to `handle_call`."""

    def __init__(self, handle_call, port_count):
        self.handle_call = handle_call
        self.server = grpc.server(ThreadPoolExecutor(4), [self])
        self.addresses = [f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
                          for _ in range(port_count)]
        self.server.start()

    def service(self, handler_call_details):
        return grpc.unary_unary_rpc_method_handler(
            lambda *arguments: self.handle_call(handler_call_details.method, *arguments))


@pytest.fixture
def client_directory(shared_cluster, tmp_path):
    """Only the last endpoint answers, and its first answer to each method is UNAVAILABLE."""
    has_ended = threading.Event()
    called_methods = set()

    def forward_call(method, request, context):
        if method not in called_methods:
            called_methods.add(method)
            context.set_trailing_metadata([("cutover-answer", "1")])
            context.abort(grpc.StatusCode.UNAVAILABLE, "not yet confirmed")
        return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    with open_channel(shared_cluster, "r0h0") as channel:
        endpoints = [Endpoint(lambda *_: has_ended.wait() and b"", SILENT_ENDPOINT_COUNT),
                     Endpoint(forward_call, 1)]
        addresses = [address for endpoint in endpoints for address in endpoint.addresses]
        (tmp_path / "client.toml").write_text(f"endpoints = {json.dumps(addresses)}\ntls = false\n")
        yield tmp_path
        has_ended.set()
        for endpoint in endpoints:
            endpoint.server.stop(None).wait()


def test_cli_repeats_a_call_while_other_endpoints_are_silent(shared_cluster, client_directory):
    run_program([CUTOVER, "host", "cordon", "r1h0", "--cluster", client_directory])
    assert shared_cluster.get_hosts()["r1h0"]["cordoned"]


def test_python_client_repeats_a_call_while_other_endpoints_are_silent(
        api, shared_cluster, client_directory):
    with api.Client(client_directory) as client:
        client.cordon_hosts(["r1h0"])
    assert shared_cluster.get_hosts()["r1h0"]["cordoned"]


def test_python_client_finds_a_vm_behind_many_silent_endpoints(api, shared_cluster, proxied_fleet):
    shared_cluster.create_vm("web", "r0h0")
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(40)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        addresses.append(list(proxied_fleet.proxies.values())[-1].address)
        (proxied_fleet.directory / "client.toml").write_text(
            f"endpoints = {json.dumps(addresses)}\ntls = false\n")
        stack.enter_context(api.Client(proxied_fleet.directory)).open_guest("web").close()


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_slow_command_goes_to_few_endpoints(api, shared_cluster, tmp_path, client_kind):
    """A copy may start while earlier ones connect, so the bound is above three."""
    copies = []
    has_ended = threading.Event()

    def delay_command(method, request, _context):
        if method.endswith("/SetCordon"):
            copies.append(request)
            has_ended.wait(6)
        return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    with open_channel(shared_cluster, "r0h0") as channel, contextlib.ExitStack() as stack:
        endpoints = [Endpoint(delay_command, 1) for _ in range(24)]
        for endpoint in endpoints:
            stack.callback(lambda server=endpoint.server: server.stop(None).wait())
        stack.callback(has_ended.set)
        addresses = [endpoint.addresses[0] for endpoint in endpoints]
        (tmp_path / "client.toml").write_text(f"endpoints = {json.dumps(addresses)}\ntls = false\n")
        if client_kind == "cli":
            run_program([CUTOVER, "host", "cordon", "r1h0", "--cluster", tmp_path])
        else:
            stack.enter_context(api.Client(tmp_path)).cordon_hosts(["r1h0"])
        assert len(copies) <= 8
