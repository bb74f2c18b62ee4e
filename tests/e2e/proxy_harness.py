"""Plaintext proxies of a cluster's API ports, with which a test scripts the result of each call."""

import contextlib
import json
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

from harness import CUTOVER, TIMEOUT_SECONDS, run_program
from test_late_commands import open_channel

ADDRESS_METHODS = ("GetVm", "GetHost", "ListHosts", "FindLocalVm")


class CallError(Exception):
    """Ends a proxied call with `code`. Without `is_answer`, it looks like a broken connection."""

    def __init__(self, code, message="scripted error", is_answer=True):
        super().__init__(message)
        self.code, self.is_answer = code, is_answer


class HostProxy(grpc.GenericRpcHandler):
    def __init__(self, fleet, host, channel):
        self.fleet, self.host, self.channel = fleet, host, channel
        self.server = grpc.server(ThreadPoolExecutor(16), [self])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def service(self, handler_call_details):
        path = handler_call_details.method
        if path.endswith("/StreamGuest"):
            return grpc.stream_stream_rpc_method_handler(
                lambda requests, context: self.handle_stream(path, requests, context))
        return grpc.unary_unary_rpc_method_handler(
            lambda request, context: self.handle_call(path, request, context))

    def handle_call(self, path, request, context):
        with report_errors(context):
            reply = self.run_hook(path, request, lambda message: self.channel.unary_unary(path)(
                message, timeout=TIMEOUT_SECONDS))
            return self.fleet.replace_addresses(path.rpartition("/")[2], reply)

    def handle_stream(self, path, requests, context):
        def forward_stream(messages):
            call = self.channel.stream_stream(path)(messages)
            context.add_callback(call.cancel)
            return call

        with report_errors(context):
            yield from self.run_hook(path, requests, forward_stream)

    def run_hook(self, path, request, forward):
        hook = self.fleet.hooks.get(path.rpartition("/")[2])
        return hook(self.host, request, forward) if hook else forward(request)


@contextlib.contextmanager
def report_errors(context):
    try:
        try:
            yield
        except grpc.RpcError as error:
            raise CallError(error.code().name, error.details()) from None
    except CallError as error:
        if error.is_answer:
            context.set_trailing_metadata([("cutover-answer", "1")])
        context.abort(grpc.StatusCode[error.code], str(error))


def end_sessions(cluster, messages, vm_name, client_ids):
    """Make the VM know each of `client_ids`, and then end its session."""
    vm = cluster.get_vm(vm_name)
    with open_channel(cluster, vm["host"]) as channel:
        def call_host(method, request):
            return channel.unary_unary(f"/cutover.v1.Cutover/{method}")(
                request.SerializeToString(), timeout=TIMEOUT_SECONDS)

        vm_id = messages.FindLocalVmReply.FromString(
            call_host("FindLocalVm", messages.FindLocalVmRequest(name=vm_name))).id
        for client_id in client_ids:
            for sequence, operation in enumerate(("GET_PORT", "END_SESSION"), 1000):
                call_host("CallGuest", messages.CallGuestRequest(id=vm_id, call={
                    "client_id": client_id, "sequence": sequence, "operation": operation}))


class TcpRelay:
    """Forwards TCP connections to `address`."""

    def __init__(self, address):
        self.target_port = int(address.rpartition(":")[2])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets, self.dropped_sockets = [self.listener], set()
        self.bytes_per_second = math.inf
        self.connect_delay_seconds = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def drop_connections(self):
        """Discard all further bytes of the open connections, and send no FIN or reset."""
        self.dropped_sockets = set(self.sockets)

    def close(self):
        for connection in self.sockets:
            with contextlib.suppress(OSError), connection:
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                pair = (self.listener.accept()[0],
                        socket.create_connection(("127.0.0.1", self.target_port)))
                self.sockets.extend(pair)
                for ends in (pair, pair[::-1]):
                    timer = threading.Timer(self.connect_delay_seconds, self.forward_bytes, ends)
                    timer.daemon = True
                    timer.start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(len(data) / self.bytes_per_second)
                if source not in self.dropped_sockets:
                    destination.sendall(data)
            if source not in self.dropped_sockets:
                destination.shutdown(socket.SHUT_WR)


class ProxiedFleet:
    """`directory` is a client directory through which every call passes a proxy.

    `hooks[method](host, request, forward)` returns the reply or raises CallError, and
    `forward(request)` calls the host. Messages are bytes, or iterators of them for a stream.
    """

    def __init__(self, cluster, directory, messages, exit_stack):
        self.directory, self.messages, self.hooks = directory, messages, {}
        self.has_ended = threading.Event()
        self.proxies, self.exit_stack = {}, exit_stack
        for name, host in cluster.get_hosts().items():
            proxy = HostProxy(self, name, exit_stack.enter_context(open_channel(cluster, name)))
            exit_stack.callback(lambda proxy=proxy: proxy.server.stop(None).wait())
            self.proxies[host["api_address"]] = proxy
        exit_stack.callback(self.has_ended.set)
        addresses = json.dumps([proxy.address for proxy in self.proxies.values()])
        (directory / "client.toml").write_text(f"endpoints = {addresses}\ntls = false\n")

    def run(self, *arguments, expected_status=0, input_text=""):
        return run_program([CUTOVER, *arguments, "--cluster", self.directory], expected_status,
                           input_text)

    def insert_relay(self, host):
        """Return a TcpRelay whose address clients get as the host's from now on."""
        proxy, = (proxy for proxy in self.proxies.values() if proxy.host == host)
        relay = self.exit_stack.enter_context(contextlib.closing(TcpRelay(proxy.address)))
        proxy.address = relay.address
        return relay

    def replace_addresses(self, method, data):
        if method not in ADDRESS_METHODS:
            return data
        reply = getattr(self.messages, f"{method}Reply", self.messages.HostInfo).FromString(data)
        if method == "GetVm":
            reply.api_addresses[:] = [self.proxies[entry].address for entry in reply.api_addresses]
        elif method == "FindLocalVm" and reply.next_api_address:
            reply.next_api_address = self.proxies[reply.next_api_address].address
        elif method != "FindLocalVm":
            for info in [reply] if method == "GetHost" else [host.info for host in reply.hosts]:
                info.api_address = self.proxies[info.api_address].address
        return reply.SerializeToString()
