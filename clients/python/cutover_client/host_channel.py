"""A gRPC channel whose server must have a host's certificate.

grpcio has no verification callback, but it can require one subject alternative name. So a handshake
with the ssl module first reads the server's identity, and gRPC then requires exactly that.
"""

import contextlib
import ipaddress
import socket
import ssl
import threading
import time
import weakref
from collections.abc import Sequence
from concurrent.futures import Future, InvalidStateError
from typing import Any

import grpc

from cutover_client.credentials import Credentials

IDENTITY_PREFIX = "cutover://"
HOST_IDENTITY_PREFIX = "cutover://host/"
# gRPC's own limit, for a call without a timeout.
HANDSHAKE_TIMEOUT_SECONDS = 20.0
# Behind a load balancer, each connection may reach another host.
MAX_IDENTITY_REUSE_COUNT = 64
# Initial metadata, which a host sends once etcd has answered it for the call.
PROGRESS_METADATA_KEY = "cutover-progress"
CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.enable_http_proxy", 0),
    # A new channel must not inherit the connection or the backoff of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
)


class HandshakeError(grpc.RpcError):  # type: ignore[misc]
    """The server's identity is unknown or not a host's. It has the methods of a failed call."""

    def __init__(self, cause: Exception, has_timed_out: bool) -> None:
        super().__init__(str(cause))
        self._has_timed_out = has_timed_out

    def code(self) -> Any:
        codes = grpc.StatusCode
        return codes.DEADLINE_EXCEEDED if self._has_timed_out else codes.UNAVAILABLE

    def details(self) -> str:
        return str(self)

    def trailing_metadata(self) -> None:
        return None


def get_remaining_seconds(deadline: float) -> float:
    if (seconds := deadline - time.monotonic()) <= 0:
        raise TimeoutError("the TLS handshake timed out")
    return seconds


def has_address(names: Sequence[tuple[str, Any]], host: str) -> bool:
    """Unlike the ssl module, gRPC also accepts an IP address that is written as a DNS name."""
    dns_names = {name.lower().removesuffix(".") for kind, name in names if kind == "DNS"}
    try:
        address = ipaddress.ip_address(host.partition("%")[0])
    except ValueError:
        host = host.lower().removesuffix(".")
        domain = host.partition(".")[2]
        return host in dns_names or ("." in domain and f"*.{domain}" in dns_names)
    return host in dns_names or any(
        ipaddress.ip_address(name) == address for kind, name in names if kind == "IP Address"
    )


def finish_handshake(connection: ssl.SSLSocket, host: str, deadline: float) -> str:
    """Returns the server's identity. Raises ValueError unless that is a host's, at `host`."""
    connection.settimeout(get_remaining_seconds(deadline))
    connection.do_handshake()
    certificate: Any = connection.getpeercert()
    names = certificate.get("subjectAltName", ())
    if not has_address(names, host):
        raise ValueError(f"the server's certificate has no subject alternative name for {host}")
    identities: list[str] = [
        name for kind, name in names if kind == "URI" and name.startswith(IDENTITY_PREFIX)
    ]
    if len(identities) != 1 or not identities[0].startswith(HOST_IDENTITY_PREFIX):
        raise ValueError(f"the server's identities are {identities}; expected one of a host")
    return identities[0]


class PendingCall(Future[Any]):
    """Its result is the reply, and its error a grpc.RpcError."""

    # When the host said that it is working on the call, by time.monotonic.
    acknowledgment_time: float | None = None


class HostChannel:
    """Without `credentials`, it is plaintext and accepts any server."""

    def __init__(self, address: str, credentials: Credentials | None) -> None:
        self._address = address
        self._credentials = credentials
        self._lock = threading.Lock()
        self._identity = ""
        self._identity_reuse_count = 0
        # A handshake outlasts the timeout of one call, and the next call continues it.
        self._socket: ssl.SSLSocket | None = None
        self._channel = None if credentials else grpc.insecure_channel(address, CHANNEL_OPTIONS)

    def close(self) -> None:
        if self._channel is not None:
            self._channel.close()

    def create_successor(self) -> "HostChannel":
        """For when another server has answered. Up to a limit, it requires the same identity."""
        successor = HostChannel(self._address, self._credentials)
        if self._identity_reuse_count < MAX_IDENTITY_REUSE_COUNT:
            successor._identity = self._identity
            successor._identity_reuse_count = self._identity_reuse_count + 1
        return successor

    def connect(self, timeout_seconds: float) -> Any:
        """Returns the grpc.Channel, or raises HandshakeError."""
        deadline = time.monotonic() + timeout_seconds
        if not self._lock.acquire(timeout=max(timeout_seconds, 0)):
            raise HandshakeError(TimeoutError("the TLS handshake timed out"), has_timed_out=True)
        try:
            if self._channel is None:
                self._channel = self._open_channel(deadline)
            return self._channel
        except TimeoutError as error:
            raise HandshakeError(error, has_timed_out=True) from None
        except (OSError, ValueError) as error:
            self._close_socket()
            raise HandshakeError(error, has_timed_out=False) from None
        finally:
            self._lock.release()

    def start_call(
        self, method: str, request: Any, reply_type: Any, timeout_seconds: float | None
    ) -> PendingCall:
        start_time = time.monotonic()
        data = request.SerializeToString()
        result = PendingCall()

        def run_call() -> None:
            channel = self.connect(timeout_seconds or HANDSHAKE_TIMEOUT_SECONDS)
            if result.cancelled():
                return
            # grpcio holds back the initial metadata of a unary reply until the call has ended.
            invoke = channel.unary_stream(f"/cutover.v1.{method}", None, reply_type.FromString)
            elapsed_seconds = time.monotonic() - start_time
            remaining = None if timeout_seconds is None else timeout_seconds - elapsed_seconds
            call = invoke(data, timeout=remaining)
            result.add_done_callback(lambda _: call.cancel())
            if any(key == PROGRESS_METADATA_KEY for key, _ in call.initial_metadata() or ()):
                result.acknowledgment_time = time.monotonic()
            (reply,) = call
            result.set_result(reply)

        def run_call_or_fail() -> None:
            try:
                run_call()
            except Exception as error:
                with contextlib.suppress(InvalidStateError):
                    result.set_exception(error)

        threading.Thread(target=run_call_or_fail, daemon=True).start()
        return result

    def _open_channel(self, deadline: float) -> Any:
        assert self._credentials is not None
        files = self._credentials
        self._identity = self._identity or self._read_identity(files.tls_context, deadline)
        self._close_socket()
        options = (
            # The brackets keep gRPC from taking the part after the colon for a port.
            ("grpc.ssl_target_name_override", f"[{self._identity}]"),
            ("grpc.default_authority", self._address),
        )
        credentials = grpc.ssl_channel_credentials(
            files.ca_pem, files.key_pem, files.certificate_pem
        )
        return grpc.secure_channel(self._address, credentials, CHANNEL_OPTIONS + options)

    def _read_identity(self, context: ssl.SSLContext | None, deadline: float) -> str:
        if context is None:
            raise ValueError("ca.crt, client.crt or client.key is invalid")
        host, _, port = self._address.rpartition(":")
        host = host.strip("[]")
        if self._socket is not None:
            # The server may have closed the connection since the last call.
            with contextlib.suppress(ConnectionError, ssl.SSLError):
                return finish_handshake(self._socket, host, deadline)
            self._close_socket()
        with socket.create_connection((host, int(port)), get_remaining_seconds(deadline)) as tcp:
            self._socket = context.wrap_socket(
                tcp, server_hostname=host, do_handshake_on_connect=False
            )
        weakref.finalize(self, self._socket.close)
        return finish_handshake(self._socket, host, deadline)

    def _close_socket(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None
