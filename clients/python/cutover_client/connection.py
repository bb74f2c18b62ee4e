"""gRPC calls to one host of a cluster, or to whichever answers."""

import contextlib
import ipaddress
import math
import queue
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import grpc

from cutover_client.credentials import (
    Credentials,
    describe_load_error,
    has_expired,
    read_credentials,
    reload_credentials,
)
from cutover_client.host_channel import HostChannel, PendingCall

RETRYABLE_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")
# Another host may have room, or in a mixed fleet the method.
HOST_REFUSAL_CODES = ("RESOURCE_EXHAUSTED", "UNIMPLEMENTED")
# A command's recorded results. Every host gives a client the same permissions, and ABORTED already
# says that the result is unknown.
COMMAND_RESULT_CODES = (
    "INVALID_ARGUMENT",
    "NOT_FOUND",
    "ALREADY_EXISTS",
    "OUT_OF_RANGE",
    "FAILED_PRECONDITION",
    "PERMISSION_DENIED",
    "ABORTED",
    "UNKNOWN",
)
# A drain's start is repeated for this long while hosts answer that they are planning others.
QUEUED_COMMAND_TIMEOUT_SECONDS = 300.0
PLANNER_BUSY_MESSAGE = "another host is still planning this drain, or another one"
HEDGE_DELAY_SECONDS = 0.5
# For each host that has acknowledged its call. Another copy would only add to etcd's load.
ACKNOWLEDGED_HEDGE_DELAY_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.05
# Less than the age at which a host closes a connection to replace its keys.
MAX_CHANNEL_AGE_SECONDS = 75.0
# A timeout does not drop a younger channel. Its connection may be in a host's backlog or in a slow
# handshake, and a new one would start again.
MIN_SILENT_CHANNEL_AGE_SECONDS = 5.0
MAX_CONCURRENT_CALL_COUNT = 64
# Each has a file descriptor, and a new one costs a TLS handshake.
MAX_CHANNEL_COUNT = 256
# A fence lasts long enough to be sent to every endpoint, each of which would probe the fleet.
MAX_COPY_COUNTS = {"Cutover/FenceHost": 3}
# After it, the caller searches for the VM's owner again, which continues the handshake.
STREAM_HANDSHAKE_TIMEOUT_SECONDS = 0.2
# Trailing metadata of each error that a host answers with, which gRPC's own errors lack.
ANSWER_METADATA_KEY = "cutover-answer"


def _normalize_address(address: str) -> str:
    """Spells an IPv6 address in canonical form, since gRPC compares it with a certificate's."""
    host, _, port = address.rpartition(":")
    if not host.startswith("["):
        return address
    try:
        return f"[{ipaddress.IPv6Address(host.strip('[]'))}]:{port}"
    except ValueError as error:
        raise CutoverError("INVALID_ARGUMENT", f"endpoint {address}: {error}") from error


def _is_hedge_due(calls: Iterable[PendingCall]) -> bool:
    times = [call.acknowledgment_time for call in calls if call.acknowledgment_time is not None]
    delay_seconds = len(times) * ACKNOWLEDGED_HEDGE_DELAY_SECONDS
    return not times or time.monotonic() >= max(times) + delay_seconds


class CutoverError(Exception):
    """A call failed. `code` is the name of the gRPC status code, such as "NOT_FOUND".

    "UNKNOWN" means that the request may have taken effect, or may yet do so.
    """

    def __init__(self, code: str, message: str, is_answer: bool = True) -> None:
        super().__init__(message)
        self.code = code
        # False if the error came from the connection.
        self.is_answer = is_answer
        # True if another copy of the request went unanswered.
        self.has_unanswered_copy = False

    @property
    def is_retryable(self) -> bool:
        return self.code in RETRYABLE_CODES

    @property
    def is_overload(self) -> bool:
        """True if a host refused the call at one of its limits."""
        return self.is_answer and self.code == "RESOURCE_EXHAUSTED"


class Connection:
    """Keeps a channel to each host that it has called lately. Not thread-safe."""

    def __init__(self, cluster_directory: Path, timeout_seconds: float) -> None:
        self.timeout_seconds = timeout_seconds
        self._directory = cluster_directory.absolute()
        self._endpoint_index = 0
        self._credentials: Credentials | None = None
        # With the time at which each was opened. One that is dropped closes after its last call.
        self._channels: dict[str, tuple[HostChannel, float]] = {}
        self.endpoints: list[str] = []
        self._read_config()

    def close(self) -> None:
        while self._channels:
            self._channels.popitem()[1][0].close()

    def call_method(
        self, method: str, request: Any, reply_type: Any, timeout_seconds: float | None = None
    ) -> Any:
        """Calls `method` ("Service/Method") on any host. Several hosts may execute `request`.

        An unanswered call stays open while the next endpoints are called, twice as many each time.
        """
        timeout_seconds = timeout_seconds or self.timeout_seconds
        deadline = time.monotonic() + timeout_seconds
        calls: dict[str, Any] = {}
        ended_addresses: queue.SimpleQueue[str] = queue.SimpleQueue()
        refusing_addresses: set[str] = set()
        # Those of them that are called again while another host gives no answer.
        overloaded_addresses: set[str] = set()
        last_error = CutoverError("DEADLINE_EXCEEDED", "no host answered", is_answer=False)
        has_failed_copy = False
        window = 1
        try:
            while calls or time.monotonic() < deadline:
                while len(calls) < window and (seconds := deadline - time.monotonic()) > 0:
                    if not (address := self._select_endpoint(calls.keys() | refusing_addresses)):
                        break
                    calls[address] = self._start_call(
                        address, method, request, reply_type, seconds, ended_addresses
                    )
                try:
                    address = ended_addresses.get(
                        timeout=min(HEDGE_DELAY_SECONDS, timeout_seconds / 4)
                    )
                    reply = calls.pop(address).result()
                except queue.Empty:
                    if _is_hedge_due(calls.values()):
                        max_count = MAX_COPY_COUNTS.get(method, MAX_CONCURRENT_CALL_COUNT)
                        window = min(2 * window, max_count)
                        refusing_addresses -= overloaded_addresses
                    continue
                except grpc.RpcError as rpc_error:
                    error = self.convert_error(address, rpc_error)
                else:
                    if address in self.endpoints:
                        self._endpoint_index = self.endpoints.index(address)
                    return reply
                if error.is_answer and error.code in HOST_REFUSAL_CODES:
                    refusing_addresses.add(address)
                    if error.is_overload:
                        overloaded_addresses.add(address)
                    if not refusing_addresses.issuperset(self.endpoints):
                        continue
                if not error.is_retryable:
                    error.has_unanswered_copy = has_failed_copy or bool(calls)
                    raise error
                has_failed_copy = True
                refusing_addresses -= overloaded_addresses
                if error.is_answer or not last_error.is_answer:
                    last_error = error
                time.sleep(RETRY_INTERVAL_SECONDS / window)
                # A restarted host may have a new port. The file may be in the middle of a rewrite.
                with contextlib.suppress(OSError, ValueError, CutoverError):
                    self._read_config()
            raise last_error
        finally:
            for call in calls.values():
                call.cancel()

    def get_last_endpoint(self) -> str:
        """The one that has answered the last call_method."""
        return self.endpoints[self._endpoint_index % len(self.endpoints)]

    def call_command(self, method: str, request: Any, reply_type: Any) -> Any:
        """As call_method. Once a copy may have run, a refusal of another one raises UNKNOWN."""
        deadline = time.monotonic() + QUEUED_COMMAND_TIMEOUT_SECONDS
        has_waited = False
        while True:
            try:
                return self.call_method(method, request, reply_type)
            except CutoverError as error:
                if str(error) == PLANNER_BUSY_MESSAGE and time.monotonic() < deadline:
                    has_waited = True
                    continue
                is_refusal = not error.is_retryable and error.code not in COMMAND_RESULT_CODES
                if is_refusal and (has_waited or error.has_unanswered_copy or not error.is_answer):
                    raise CutoverError("UNKNOWN", f"the result is unknown: {error}") from None
                raise

    def call_each_host(
        self,
        addresses: Sequence[str],
        method: str,
        request: Any,
        reply_type: Any,
        timeout_seconds: float,
    ) -> Iterator[tuple[str, Any]]:
        """Calls many hosts at once, and yields each address with its reply or its CutoverError."""
        queued_addresses = list(dict.fromkeys(addresses))
        calls: dict[str, Any] = {}
        ended_addresses: queue.SimpleQueue[str] = queue.SimpleQueue()
        try:
            while queued_addresses or calls:
                while queued_addresses and len(calls) < MAX_CONCURRENT_CALL_COUNT:
                    address = queued_addresses.pop(0)
                    calls[address] = self._start_call(
                        address, method, request, reply_type, timeout_seconds, ended_addresses
                    )
                address = ended_addresses.get()
                try:
                    result = calls.pop(address).result()
                except grpc.RpcError as error:
                    result = self.convert_error(address, error)
                yield address, result
        finally:
            for call in calls.values():
                call.cancel()

    def call_host(
        self, address: str, method: str, request: Any, reply_type: Any, timeout_seconds: float
    ) -> Any:
        deadline = time.monotonic() + timeout_seconds
        try:
            channel = self.get_channel(address).connect(timeout_seconds)
            invoke = channel.unary_unary(f"/cutover.v1.{method}", None, reply_type.FromString)
            return invoke(request.SerializeToString(), timeout=deadline - time.monotonic())
        except grpc.RpcError as error:
            raise self.convert_error(address, error) from None

    def call_host_until_cancelled(
        self,
        address: str,
        method: str,
        request: Any,
        reply_type: Any,
        should_cancel: Callable[[], bool],
    ) -> Any:
        """As call_host, for a call that may take any time. It polls `should_cancel`."""
        future = self.get_channel(address).start_call(method, request, reply_type, None)
        try:
            while True:
                try:
                    return future.result(RETRY_INTERVAL_SECONDS)
                except TimeoutError:
                    if should_cancel():
                        message = f"no answer from {address}"
                        raise CutoverError("CANCELLED", message, is_answer=False) from None
        except grpc.RpcError as error:
            raise self.convert_error(address, error) from None
        finally:
            future.cancel()

    def open_stream(
        self, address: str, method: str, requests: Iterator[bytes], reply_type: Any
    ) -> Any:
        """Returns the iterator of replies, which raises grpc.RpcError."""
        try:
            channel = self.get_channel(address).connect(STREAM_HANDSHAKE_TIMEOUT_SECONDS)
        except grpc.RpcError as error:
            raise self.convert_error(address, error) from None
        return channel.stream_stream(f"/cutover.v1.{method}", None, reply_type.FromString)(requests)

    def convert_error(self, address: str, error: Any) -> CutoverError:
        code = error.code().name
        if any(key == ANSWER_METADATA_KEY for key, _ in error.trailing_metadata() or ()):
            return CutoverError(code, error.details())
        age_seconds = self._get_channel_age_seconds(address)
        is_other_server = "is not in peer certificate" in error.details()
        if is_other_server and address in self.endpoints and address in self._channels:
            successor = self._channels[address][0].create_successor()
            self._channels[address] = (successor, time.monotonic())
        elif code != "DEADLINE_EXCEEDED" or age_seconds >= MIN_SILENT_CHANNEL_AGE_SECONDS:
            self._channels.pop(address, None)
        credentials = self._credentials
        if credentials and not credentials.tls_context:
            if message := describe_load_error(self._directory, credentials):
                return CutoverError("UNAUTHENTICATED", message, is_answer=False)
        # gRPC reports a refused certificate like a host that is down.
        if code == "UNAVAILABLE" and self._credentials and has_expired(self._directory):
            message = f"{self._directory / 'client.crt'}: a certificate of its chain has expired"
            return CutoverError("UNAUTHENTICATED", message, is_answer=False)
        # gRPC reports a connection that broke in mid-call with one of several codes. A call that
        # a host reset to free its buffers may have run too.
        is_reset = code == "RESOURCE_EXHAUSTED" and "message larger than max" not in error.details()
        code = "UNAVAILABLE" if code in ("UNKNOWN", "INTERNAL") or is_reset else code
        return CutoverError(code, f"no answer from {address}: {error.details()}", is_answer=False)

    def get_channel(self, address: str) -> HostChannel:
        """Returns a new channel if the last one is old, or the certificate has been renewed."""
        renewed = self._credentials and reload_credentials(self._directory, self._credentials)
        if renewed is not self._credentials:
            self._credentials = renewed
            self._channels.clear()
        if self._get_channel_age_seconds(address) >= MAX_CHANNEL_AGE_SECONDS:
            self._channels[address] = (HostChannel(address, self._credentials), time.monotonic())
        # The least recently used channel is first.
        self._channels[address] = self._channels.pop(address)
        if len(self._channels) > MAX_CHANNEL_COUNT:
            del self._channels[next(iter(self._channels))]
        return self._channels[address][0]

    def _get_channel_age_seconds(self, address: str) -> float:
        """Returns infinity if there is no channel to `address`."""
        entry = self._channels.get(address)
        return time.monotonic() - entry[1] if entry else math.inf

    def _select_endpoint(self, excluded_addresses: set[str]) -> str:
        """Returns the next endpoint, or "" if all are excluded."""
        for _ in self.endpoints:
            address = self.endpoints[self._endpoint_index % len(self.endpoints)]
            self._endpoint_index += 1
            if address not in excluded_addresses:
                return address
        return ""

    def _start_call(
        self,
        address: str,
        method: str,
        request: Any,
        reply_type: Any,
        timeout_seconds: float,
        ended_addresses: queue.SimpleQueue[str],
    ) -> Any:
        call = self.get_channel(address).start_call(method, request, reply_type, timeout_seconds)
        call.add_done_callback(lambda _: ended_addresses.put(address))
        return call

    def _read_config(self) -> None:
        config_path = self._directory / "client.toml"
        config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        texts, uses_tls = config.pop("endpoints", []), config.pop("tls", True)
        has_strings = isinstance(texts, list) and all(isinstance(text, str) for text in texts)
        if config or not has_strings or not isinstance(uses_tls, bool):
            message = (
                f"{config_path} has endpoints={texts!r}, tls={uses_tls!r} and the other keys "
                f"{list(config)}; expected a list of strings, a boolean and no other key"
            )
            raise CutoverError("INVALID_ARGUMENT", message)
        endpoints = [_normalize_address(text) for text in texts]
        if not endpoints:
            raise CutoverError("INVALID_ARGUMENT", f"{config_path} has no endpoints")
        if uses_tls:
            self._credentials = self._credentials or read_credentials(self._directory)
        self.endpoints = endpoints
