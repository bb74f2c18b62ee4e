"""A copy of a command that a paused host executes after the command has returned."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, run_program

COMMAND_METHODS = ("SetCordon", "StartDrain", "UpdateDrains", "FenceHost")
HEALTH_CHECK = "/grpc.health.v1.Health/Check"


def open_channel(cluster, host):
    ca, key, certificate = (
        (cluster.directory / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt"))
    channel = grpc.secure_channel(
        cluster.get_addresses(host)["api_address"],
        grpc.ssl_channel_credentials(ca, key, certificate), [("grpc.enable_http_proxy", 0)])
    channel.unary_unary(HEALTH_CHECK)(b"", timeout=TIMEOUT_SECONDS)
    return channel


class PausingProxy(grpc.GenericRpcHandler):
    """Two endpoints that forward to r0h0, except that the first command goes to r0h1, paused.

    The CLI shuffles its endpoints, so without the proxy a test cannot choose the host of a copy.
    """

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.late_call = None
        self.has_resumed = threading.Event()
        self.channels = {host: open_channel(cluster, host) for host in ("r0h0", "r0h1")}
        self.server = grpc.server(ThreadPoolExecutor(4), [self])
        endpoints = [f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}" for _ in range(2)]
        config = f"endpoints = {json.dumps(endpoints)}\ntls = false\n"
        (directory / "client.toml").write_text(config)
        self.server.start()

    def service(self, handler_call_details):
        method = handler_call_details.method
        return grpc.unary_unary_rpc_method_handler(
            lambda request, context: self.forward_call(method, request, context))

    def forward_call(self, method, request, context):
        if method.endswith(COMMAND_METHODS) and self.late_call is None:
            self.cluster.send_signal("r0h1", signal.SIGSTOP)
            self.late_call = self.channels["r0h1"].unary_unary(method).future(request)
            self.has_resumed.wait(TIMEOUT_SECONDS)
            context.abort(grpc.StatusCode.UNAVAILABLE, "the host was paused")
        return self.channels["r0h0"].unary_unary(method)(request, timeout=TIMEOUT_SECONDS)

    def run_command(self, *arguments):
        run_program([CUTOVER, *arguments, "--cluster", self.directory])

    def execute_late_copy(self):
        self.cluster.send_signal("r0h1", signal.SIGCONT)
        self.late_call.result(TIMEOUT_SECONDS)

    def close(self):
        self.cluster.send_signal("r0h1", signal.SIGCONT)
        self.has_resumed.set()
        self.server.stop(None).wait()
        for channel in self.channels.values():
            channel.close()


@pytest.fixture
def proxy(shared_cluster, tmp_path):
    instance = PausingProxy(shared_cluster, tmp_path)
    yield instance
    instance.close()


@pytest.mark.parametrize("first_command, second_command, expected_cordon", [
    ("host cordon r1h0", "host uncordon r1h0", False),
    ("host uncordon r1h0", "host cordon r1h0", True),
    ("drain r1h0 --detach", "host uncordon r1h0", False),
])
def test_late_copy_does_not_undo_the_next_command(
        proxy, first_command, second_command, expected_cordon):
    proxy.run_command(*first_command.split())
    proxy.run_command(*second_command.split())
    proxy.execute_late_copy()

    assert proxy.cluster.get_hosts()["r1h0"]["cordoned"] == expected_cordon


def test_late_fence_does_not_fence_the_next_incarnation(proxy):
    cluster = proxy.cluster
    cluster.kill("r1h1")
    proxy.run_command("host", "fence", "r1h1")
    cluster.run("cluster", "restart", "r1h1")
    cluster.send_signal("r1h1", signal.SIGSTOP)
    proxy.execute_late_copy()
    state = cluster.get_hosts()["r1h1"]["state"]
    cluster.send_signal("r1h1", signal.SIGCONT)

    assert state == "unreachable"
