"""Unary gRPC calls to whichever host of a cluster answers."""

import time
import tomllib
from pathlib import Path
from typing import Any

import grpc

from cutover_client.credentials import (
    Credentials,
    has_expired,
    read_credentials,
    reload_credentials,
)

RETRYABLE_CODES = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
FIRST_ATTEMPT_TIMEOUT_SECONDS = 2.0
RETRY_INTERVAL_SECONDS = 0.05
# Less than the age at which a host closes a connection to replace its keys.
MAX_CHANNEL_AGE_SECONDS = 75.0
CHANNEL_OPTIONS = (("grpc.max_receive_message_length", 16 << 20), ("grpc.enable_http_proxy", 0))


class CutoverError(Exception):
    """A call failed. `code` is the name of the gRPC status code, such as "NOT_FOUND"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Connection:
    """Keeps one channel, and moves it to the next endpoint on a failure. Not thread-safe."""

    def __init__(self, cluster_directory: Path, timeout_seconds: float) -> None:
        self._directory = cluster_directory
        self._timeout_seconds = timeout_seconds
        self._endpoint_index = 0
        self._channel_expiry = 0.0
        self._credentials: Credentials | None = None
        self._channel = self._open_channel()

    def close(self) -> None:
        self._channel.close()

    def call_method(self, method: str, request: Any, reply_type: Any) -> Any:
        """Calls `method` ("Service/Method"). Several hosts may execute `request`."""
        deadline = time.monotonic() + self._timeout_seconds
        attempt_timeout_seconds = FIRST_ATTEMPT_TIMEOUT_SECONDS
        while True:
            self._refresh_channel()
            invoke = self._channel.unary_unary(
                f"/cutover.v1.{method}", type(request).SerializeToString, reply_type.FromString
            )
            try:
                remaining_seconds = deadline - time.monotonic()
                return invoke(request, timeout=min(attempt_timeout_seconds, remaining_seconds))
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.UNAVAILABLE:
                    self._check_expiry()
                if error.code() not in RETRYABLE_CODES or time.monotonic() >= deadline:
                    raise CutoverError(error.code().name, error.details()) from None
                if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    attempt_timeout_seconds *= 1.5
            time.sleep(RETRY_INTERVAL_SECONDS)
            self._endpoint_index += 1
            self._channel.close()
            self._channel = self._open_channel()

    def _refresh_channel(self) -> None:
        renewed = self._credentials and reload_credentials(self._directory, self._credentials)
        if renewed != self._credentials or time.monotonic() >= self._channel_expiry:
            self._credentials = renewed
            self._channel.close()
            self._channel = self._open_channel()

    def _check_expiry(self) -> None:
        """gRPC reports a refused certificate like a host that is down."""
        if self._credentials is not None and has_expired(self._directory):
            message = f"{self._directory / 'client.crt'}: a certificate of its chain has expired"
            raise CutoverError("UNAUTHENTICATED", message) from None

    def _open_channel(self) -> Any:
        self._channel_expiry = time.monotonic() + MAX_CHANNEL_AGE_SECONDS
        # The file is read each time, since a restarted host may have a new port.
        config_path = self._directory / "client.toml"
        config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        endpoints = config.get("endpoints")
        if not endpoints:
            raise CutoverError("INVALID_ARGUMENT", f"{config_path} has no endpoints")
        endpoint = endpoints[self._endpoint_index % len(endpoints)]
        if not config.get("tls", True):
            return grpc.insecure_channel(endpoint, CHANNEL_OPTIONS)
        self._credentials = self._credentials or read_credentials(self._directory)
        credentials = grpc.ssl_channel_credentials(
            self._credentials.ca_pem, self._credentials.key_pem, self._credentials.certificate_pem
        )
        return grpc.secure_channel(endpoint, credentials, CHANNEL_OPTIONS)
