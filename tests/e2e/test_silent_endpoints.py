"""Commands succeed through a healthy endpoint while others accept calls and never answer."""

import contextlib
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, run_program
from known_issues import assert_promise, expect_violation
from test_client_retries import create_refusing_hook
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


def test_python_client_waits_for_a_host_that_has_acknowledged_its_call(api, tmp_path):
    called_methods = []

    def answer_slowly(method, request, context):
        called_methods.append(method)
        context.send_initial_metadata([("cutover-progress", "1")])
        time.sleep(1.2)
        return b""

    endpoint = Endpoint(answer_slowly, SILENT_ENDPOINT_COUNT)
    (tmp_path / "client.toml").write_text(
        f"endpoints = {json.dumps(endpoint.addresses)}\ntls = false\n")
    with api.Client(tmp_path) as client:
        client.list_drains()
    endpoint.server.stop(None).wait()
    assert len(called_methods) == 1


@pytest.mark.parametrize("method", [
    "DrainService/ListDrains", "RolloutService/PlanRollout", "RolloutService/GetRolloutReport",
    "PlacementService/PlanRebalance"])
def test_host_acknowledges_a_call_that_reads_the_fleet(shared_cluster, method):
    with open_channel(shared_cluster, "r0h0") as channel:
        call = channel.unary_unary(f"/cutover.v1.{method}").future(b"", timeout=TIMEOUT_SECONDS)
        assert ("cutover-progress", "1") in call.initial_metadata()


def test_python_client_drops_only_its_least_recently_used_channel(api, tmp_path):
    """A channel connects at its first call, so these addresses get no packet."""
    addresses = [f"127.0.0.1:{port}" for port in range(1, 258)]
    (tmp_path / "client.toml").write_text('endpoints = ["127.0.0.1:1"]\ntls = false\n')
    with api.Client(tmp_path) as client:
        get_channel = client._connection.get_channel
        channels = [get_channel(address) for address in addresses]
        assert [get_channel(address) for address in addresses[1:]] == channels[1:]
        assert get_channel(addresses[0]) is not channels[0]


def test_python_client_finds_a_vm_behind_many_silent_endpoints(api, shared_cluster, proxied_fleet):
    shared_cluster.create_vm("web", "r0h0")
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(40)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        addresses.append(list(proxied_fleet.proxies.values())[-1].address)
        (proxied_fleet.directory / "client.toml").write_text(
            f"endpoints = {json.dumps(addresses)}\ntls = false\n")
        stack.enter_context(api.Client(proxied_fleet.directory)).open_guest("web").close()


def test_cli_reports_an_answer_rather_than_the_timeout_of_its_repeat(tmp_path):
    has_answered, has_ended = threading.Event(), threading.Event()

    def answer_once(_method, _request, context):
        if has_answered.is_set():
            has_ended.wait()
        has_answered.set()
        context.set_trailing_metadata([("cutover-answer", "1")])
        context.abort(grpc.StatusCode.UNAVAILABLE, "the cause")

    endpoint = Endpoint(answer_once, 1)
    (tmp_path / "client.toml").write_text(
        f"endpoints = {json.dumps(endpoint.addresses)}\ntls = false\n")
    try:
        result = run_program([CUTOVER, "drain", "list", "--cluster", tmp_path], expected_status=1)
    finally:
        has_ended.set()
        endpoint.server.stop(None).wait()
    assert "the cause" in result.stderr


@contextlib.contextmanager
def serve_hanging_endpoints(channel, directory, method_name, hanging_count, handle_call):
    """Writes client.toml. The first `hanging_count` copies of `method_name` get no answer.

    The next copy goes to `handle_call`, and other methods to `channel`. Yields the copies.
    """
    copies = []
    lock = threading.Lock()
    has_ended = threading.Event()

    def dispatch_call(method, request, _context):
        if not method.endswith(f"/{method_name}"):
            return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)
        with lock:
            copies.append(request)
            is_hanging = len(copies) <= hanging_count
        return has_ended.wait() and b"" if is_hanging else handle_call(method, request)

    endpoints = [Endpoint(dispatch_call, 1) for _ in range(hanging_count + 1)]
    addresses = [endpoint.addresses[0] for endpoint in endpoints]
    (directory / "client.toml").write_text(f"endpoints = {json.dumps(addresses)}\ntls = false\n")
    try:
        yield copies
    finally:
        has_ended.set()
        for endpoint in endpoints:
            endpoint.server.stop(None).wait()


@pytest.mark.parametrize("client_kind, hanging_count", [("cli", 16), ("python", 40)])
def test_command_passes_a_rack_that_hangs_on_it(
        api, shared_cluster, tmp_path, client_kind, hanging_count):
    """The CLI adds four endpoints a second, and its timeout is 10 s."""

    def forward_call(method, request):
        return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    with (open_channel(shared_cluster, "r0h0") as channel,
          serve_hanging_endpoints(channel, tmp_path, "SetCordon", hanging_count, forward_call)):
        if client_kind == "cli":
            run_program([CUTOVER, "host", "cordon", "r1h0", "--cluster", tmp_path])
        else:
            with api.Client(tmp_path) as client:
                client.cordon_hosts(["r1h0"])
    assert shared_cluster.get_hosts()["r1h0"]["cordoned"]


@expect_violation("The CLI tries 4 more endpoints each second, so a command can end with an "
                  "unknown result behind about 40 hosts that hang, although others are healthy.")
def test_cli_passes_sixty_hosts_that_hang_on_a_command(shared_cluster, tmp_path):
    def forward_call(method, request):
        return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    with (open_channel(shared_cluster, "r0h0") as channel,
          serve_hanging_endpoints(channel, tmp_path, "StartDrain", 60, forward_call) as copies):
        result = subprocess.run([CUTOVER, "drain", "r1h0", "--detach", "--cluster", tmp_path],
                                capture_output=True, text=True, check=False, timeout=120)
    assert copies
    assert result.returncode == 0 or "the result is unknown" in result.stderr
    assert_promise(result.returncode == 0, f"the command failed after {len(copies)} copies")


@pytest.mark.parametrize("client_kind", ["cli", "python"])
def test_slow_command_reaches_further_endpoints_only_after_a_delay(
        api, shared_cluster, tmp_path, client_kind):
    """The CLI adds a copy every 0.25 s, and Python doubles its copies every 0.5 s."""
    arrival_times = []

    def forward_call(method, request):
        arrival_times.append(time.monotonic())
        return channel.unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    with (open_channel(shared_cluster, "r0h0") as channel,
          serve_hanging_endpoints(channel, tmp_path, "SetCordon", 8, forward_call)):
        start_time = time.monotonic()
        if client_kind == "cli":
            run_program([CUTOVER, "host", "cordon", "r1h0", "--cluster", tmp_path])
        else:
            with api.Client(tmp_path) as client:
                client.cordon_hosts(["r1h0"])
    # A busy machine can only delay the ninth copy.
    assert arrival_times[0] - start_time >= 1.9


@expect_violation("If the three hosts that serve a fence all hang, it ends with an unknown result "
                  "and must be repeated, although other hosts are healthy.")
def test_fence_passes_three_hosts_that_hang_on_it(api, proxied_fleet, tmp_path):
    def fence_host(client_kind):
        directory = tmp_path / client_kind
        directory.mkdir()
        with serve_hanging_endpoints(channel, directory, "FenceHost", 3, lambda *_: b"") as copies:
            if client_kind == "cli":
                subprocess.run([CUTOVER, "host", "fence", "r0h0", "--cluster", directory],
                               capture_output=True, check=False, timeout=120)
            else:
                with api.Client(directory) as client, contextlib.suppress(api.CutoverError):
                    client.fence_host("r0h0")
        return len(copies)

    proxied_fleet.hooks["GetHostStatus"] = create_refusing_hook("UNAVAILABLE")
    proxy = list(proxied_fleet.proxies.values())[-1]
    with grpc.insecure_channel(proxy.address) as channel, ThreadPoolExecutor() as executor:
        copy_counts = list(executor.map(fence_host, ["cli", "python"]))
    assert min(copy_counts) >= 3
    assert_promise(min(copy_counts) > 3, f"the clients sent only {copy_counts} copies")
