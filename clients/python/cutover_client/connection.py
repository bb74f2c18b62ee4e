"""gRPC calls to one host of a cluster, or to whichever answers."""

import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import grpc

from cutover_client.credentials import (
    Credentials,
    has_expired,
    read_credentials,
    reload_credentials,
)

RETRYABLE_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")
FIRST_ATTEMPT_TIMEOUT_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.05
# Less than the age at which a host closes a connection to replace its keys.
MAX_CHANNEL_AGE_SECONDS = 75.0
MAX_CHANNEL_COUNT = 64
CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.enable_http_proxy", 0),
    # A new channel must not inherit the connection or the backoff of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
)
# Trailing metadata of each error that a host answers with, which gRPC's own errors lack.
ANSWER_METADATA_KEY = "cutover-answer"


class CutoverError(Exception):
    """A call failed. `code` is the name of the gRPC status code, such as "NOT_FOUND".

    "UNKNOWN" means that the request may have taken effect, or may yet do so.
    """

    def __init__(self, code: str, message: str, is_answer: bool = True) -> None:
        super().__init__(message)
        self.code = code
        # False if the error came from the connection.
        self.is_answer = is_answer

    @property
    def is_retryable(self) -> bool:
        return self.code in RETRYABLE_CODES


class Connection:
    """Keeps a channel to each host that it has called lately. Not thread-safe."""

    def __init__(self, cluster_directory: Path, timeout_seconds: float) -> None:
        self.timeout_seconds = timeout_seconds
        self._directory = cluster_directory
        self._endpoint_index = 0
        self._credentials: Credentials | None = None
        # With the time at which each is replaced. One that is dropped closes after its last call.
        self._channels: dict[str, tuple[Any, float]] = {}
        self.endpoints: list[str] = []
        self._read_config()

    def close(self) -> None:
        while self._channels:
            self._channels.popitem()[1][0].close()

    def call_method(
        self, method: str, request: Any, reply_type: Any, timeout_seconds: float | None = None
    ) -> Any:
        """Calls `method` ("Service/Method") on any host. Several hosts may execute `request`."""
        deadline = time.monotonic() + (timeout_seconds or self.timeout_seconds)
        attempt_timeout_seconds = FIRST_ATTEMPT_TIMEOUT_SECONDS
        unimplemented_count = 0
        while True:
            address = self.endpoints[self._endpoint_index % len(self.endpoints)]
            try:
                seconds = min(attempt_timeout_seconds, deadline - time.monotonic())
                return self.call_host(address, method, request, reply_type, seconds)
            except CutoverError as error:
                self._endpoint_index += 1
                # In a mixed fleet, a newer host may have the method.
                unimplemented_count += error.code == "UNIMPLEMENTED"
                if error.code == "UNIMPLEMENTED" and unimplemented_count < len(self.endpoints):
                    continue
                if not error.is_retryable or time.monotonic() + RETRY_INTERVAL_SECONDS >= deadline:
                    raise
                if error.code == "DEADLINE_EXCEEDED":
                    attempt_timeout_seconds *= 1.5
            time.sleep(RETRY_INTERVAL_SECONDS)
            # A restarted host may have a new port.
            self._read_config()

    def call_host(
        self, address: str, method: str, request: Any, reply_type: Any, timeout_seconds: float
    ) -> Any:
        try:
            invoke = self._prepare_call(address, method, type(request), reply_type)
            return invoke(request, timeout=timeout_seconds)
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
        future = self._prepare_call(address, method, type(request), reply_type).future(request)
        try:
            while True:
                try:
                    return future.result(RETRY_INTERVAL_SECONDS)
                except grpc.FutureTimeoutError:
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
        channel = self.get_channel(address)
        return channel.stream_stream(f"/cutover.v1.{method}", None, reply_type.FromString)(requests)

    def convert_error(self, address: str, error: Any) -> CutoverError:
        code = error.code().name
        if any(key == ANSWER_METADATA_KEY for key, _ in error.trailing_metadata() or ()):
            return CutoverError(code, error.details())
        self._channels.pop(address, None)
        # gRPC reports a refused certificate like a host that is down.
        if code == "UNAVAILABLE" and self._credentials and has_expired(self._directory):
            message = f"{self._directory / 'client.crt'}: a certificate of its chain has expired"
            return CutoverError("UNAUTHENTICATED", message, is_answer=False)
        # gRPC reports a connection that broke in mid-call with one of several codes.
        code = "UNAVAILABLE" if code in ("UNKNOWN", "INTERNAL") else code
        return CutoverError(code, f"no answer from {address}: {error.details()}", is_answer=False)

    def get_channel(self, address: str) -> Any:
        """Returns a new channel if the last one is old, or the certificate has been renewed."""
        renewed = self._credentials and reload_credentials(self._directory, self._credentials)
        if renewed != self._credentials or len(self._channels) > MAX_CHANNEL_COUNT:
            self._credentials = renewed
            self._channels.clear()
        if address not in self._channels or time.monotonic() >= self._channels[address][1]:
            expiry = time.monotonic() + MAX_CHANNEL_AGE_SECONDS
            self._channels[address] = (self._open_channel(address), expiry)
        return self._channels[address][0]

    def _prepare_call(self, address: str, method: str, request_type: Any, reply_type: Any) -> Any:
        return self.get_channel(address).unary_unary(
            f"/cutover.v1.{method}", request_type.SerializeToString, reply_type.FromString
        )

    def _read_config(self) -> None:
        config_path = self._directory / "client.toml"
        config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        self.endpoints = config.get("endpoints", [])
        if not self.endpoints:
            raise CutoverError("INVALID_ARGUMENT", f"{config_path} has no endpoints")
        if config.get("tls", True):
            self._credentials = self._credentials or read_credentials(self._directory)

    def _open_channel(self, address: str) -> Any:
        if self._credentials is None:
            return grpc.insecure_channel(address, CHANNEL_OPTIONS)
        credentials = grpc.ssl_channel_credentials(
            self._credentials.ca_pem, self._credentials.key_pem, self._credentials.certificate_pem
        )
        return grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)
