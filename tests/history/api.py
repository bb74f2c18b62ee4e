"""The public gRPC API, and a proxy for it that delays a copy of a command."""

import contextlib
import importlib
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

from harness import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_program

COMMAND_METHODS = ("SetCordon", "StartDrain", "UpdateDrains", "FenceHost")
ENDPOINT_COUNT = 6
# Proxies forward commands at multiples of this, so that those of two operators overlap in etcd.
TICK_SECONDS = 0.2
JITTER_SECONDS = 0.005


def compile_messages(output_directory):
    """Return the modules of api.proto and drain.proto."""
    proto_directory = SOURCE_DIRECTORY / "proto"
    output_directory.mkdir(exist_ok=True)
    run_program(["protoc", f"--proto_path={proto_directory}", f"--python_out={output_directory}",
                 *(proto_directory / "cutover" / "v1").glob("*.proto")])
    sys.path.insert(0, str(output_directory))
    return [importlib.import_module(f"cutover.v1.{name}_pb2") for name in ("api", "drain")]


class Api:
    """Calls any host at its current address, from any thread."""

    def __init__(self, cluster):
        self.cluster, self.channels = cluster, {}
        self.api_messages, self.drain_messages = compile_messages(cluster.directory / "messages")
        self.credentials = grpc.ssl_channel_credentials(*(
            (cluster.directory / name).read_bytes()
            for name in ("ca.crt", "client.key", "client.crt")))

    def call_host(self, host, method, request, timeout_seconds=TIMEOUT_SECONDS):
        """Return the reply's bytes. Raises RpcError, or FileNotFoundError during a restart."""
        address = self.cluster.get_addresses(host)["api_address"]
        if address not in self.channels:
            self.channels[address] = grpc.secure_channel(address, self.credentials, [
                ("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 200)])
        return self.channels[address].unary_unary(method)(request, timeout=timeout_seconds)

    def list_hosts(self, host, timeout_seconds):
        return self.api_messages.ListHostsReply.FromString(
            self.call_host(host, "/cutover.v1.Cutover/ListHosts", b"", timeout_seconds)).hosts

    def list_drains(self, host, timeout_seconds):
        return self.drain_messages.DrainList.FromString(
            self.call_host(host, "/cutover.v1.DrainService/GetDrains", b"", timeout_seconds)).drains


class DelayingProxy(grpc.GenericRpcHandler, contextlib.AbstractContextManager):
    """Endpoints for one client at a time, which forward each call to a random host.

    The CLI sends a command to the host that has just answered it, so faults alone would rarely
    produce a late copy. The proxy withholds the first copy, as a paused host does.
    """

    def __init__(self, run, rng):
        self.run, self.rng = run, type(rng)(rng.random())
        self.withheld_copies, self.has_returned = [], threading.Event()
        self.server = grpc.server(ThreadPoolExecutor(64), [self])
        self.directory = run.cluster.directory / f"proxy{next(run.id_counter)}"
        self.directory.mkdir()
        endpoints = [f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
                     for _ in range(ENDPOINT_COUNT)]
        (self.directory / "client.toml").write_text(
            f"endpoints = {json.dumps(endpoints)}\ntls = false\n")
        self.server.start()

    def __exit__(self, *exception):
        self.server.stop(None).wait()

    def service(self, handler_call_details):
        return grpc.unary_unary_rpc_method_handler(
            lambda request, context: self.forward_call(
                handler_call_details.method, request, context))

    def forward_call(self, method, request, context):
        if method.endswith(COMMAND_METHODS) and not self.withheld_copies:
            self.withheld_copies.append((method, request))
            self.has_returned.wait(TIMEOUT_SECONDS)
            context.abort(grpc.StatusCode.UNAVAILABLE, "the proxy withheld the request")
        if method.endswith(COMMAND_METHODS):
            time.sleep(-time.monotonic() % TICK_SECONDS + self.rng.uniform(0, JITTER_SECONDS))
        try:
            return self.run.api.call_host(self.rng.choice(self.run.all_hosts), method, request)
        except FileNotFoundError:
            return context.abort(grpc.StatusCode.UNAVAILABLE, "the host is restarting")
        except grpc.RpcError as error:
            # The metadata tells a host's answer from a broken connection.
            context.set_trailing_metadata(error.trailing_metadata() or ())
            return context.abort(error.code(), error.details())

    def record_command(self, *arguments):
        """Return the Command, and the copies to pass to deliver_copies."""
        self.withheld_copies, self.has_returned = [], threading.Event()
        try:
            command = self.run.record_command(*arguments, cluster_directory=self.directory)
        finally:
            self.has_returned.set()
        # After an unknown result a copy may take effect, which would prove nothing.
        return command, list(self.withheld_copies) if command.exit_status == 0 else []


def deliver_copies(run, host, copies):
    for method, request in copies:
        with contextlib.suppress(grpc.RpcError, FileNotFoundError):
            with run.record_late_copy(method.rsplit("/", 1)[1], host):
                run.api.call_host(host, method, request)
