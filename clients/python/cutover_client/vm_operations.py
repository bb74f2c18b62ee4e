"""Changes to one VM, which only the host concerned can make."""

import contextlib
import secrets
import time
from collections.abc import Sequence
from typing import Any

from cutover.v1 import api_pb2

from cutover_client.connection import RETRY_INTERVAL_SECONDS, Connection, CutoverError
from cutover_client.images import MAX_PART_BYTES, upload_image
from cutover_client.locator import RECOVERY_ERROR_PREFIX, VmLocator

PROBE_INTERVAL_SECONDS = 0.5
RECOVERY_POLL_INTERVAL_SECONDS = 0.25
BUSY_PRESENCES = (api_pb2.VM_PRESENCE_OUTGOING, api_pb2.VM_PRESENCE_SEALED)


def create_unknown_result_error(name: str, cause: object) -> CutoverError:
    message = f"the result is not yet known ({cause}); get_vm({name!r}) will give it"
    return CutoverError("UNKNOWN", message)


def create_vm(
    connection: Connection,
    spec: Any,
    host: Any,
    image: bytes,
    arguments: Sequence[bytes],
    max_reserved_bytes: int | None = None,
) -> Any:
    """`host` is a HostInfo. Returns the VmInfo."""
    if host.is_fenced:
        raise CutoverError("FAILED_PRECONDITION", f"host {host.name} is fenced")
    uses_upload = len(image) > MAX_PART_BYTES
    request = api_pb2.CreateVmRequest(
        spec=spec, host=host.name, image=b"" if uses_upload else image, arguments=arguments,
        max_reserved_bytes=max_reserved_bytes, uses_upload=uses_upload,
    )
    request.spec.pool = spec.pool or host.pool
    deadline = time.monotonic() + connection.timeout_seconds
    while True:
        # A recovery error is final for its id, and may have retired it.
        request.spec.id = secrets.randbits(64) or 1
        if uses_upload:
            upload_image(connection, host.api_address, request.spec.id, image)
        try:
            return connection.call_host(
                host.api_address,
                "Cutover/CreateVm",
                request,
                api_pb2.CreateVmReply,
                connection.timeout_seconds,
            ).vm
        except CutoverError as error:
            if RECOVERY_ERROR_PREFIX not in str(error) or time.monotonic() >= deadline:
                raise error if error.is_answer else create_unknown_result_error(spec.name, error)
        time.sleep(RECOVERY_POLL_INTERVAL_SECONDS)


def destroy_on_owner(locator: VmLocator, method: str, request: Any, reply_type: Any) -> None:
    connection = locator.connection
    try:
        connection.call_host(
            locator.address, method, request, reply_type, connection.timeout_seconds
        )
    except CutoverError as error:
        # The VM may have left that host. The directory decides.
        if error.code == "NOT_FOUND":
            raise CutoverError("UNAVAILABLE", str(error)) from None
        raise


def destroy_vm(locator: VmLocator) -> None:
    info = locator.read_record(is_unique=True).vm
    recorded_name = info.spec.name
    if recorded_name != locator.name:
        message = f"VM {locator.vm_id:016x} is named {recorded_name}, not {locator.name}"
        raise CutoverError("INVALID_ARGUMENT", message)
    connection = locator.connection
    request = api_pb2.DestroyVmRequest(id=locator.vm_id, needs_decision=info.needs_decision)
    call = ("Cutover/DestroyVm", request, api_pb2.DestroyVmReply)
    deadline = time.monotonic() + connection.timeout_seconds
    has_unanswered_copy = False
    is_lost = info.needs_decision
    while True:
        try:
            if is_lost:
                connection.call_method(*call)
            else:
                locator.wait_for_owner(deadline)
                destroy_on_owner(locator, *call)
            return
        except CutoverError as error:
            if error.code == "NOT_FOUND" and has_unanswered_copy:
                return
            if error.code == "DATA_LOSS" and not is_lost:
                is_lost = True
                continue
            has_unanswered_copy |= not error.is_answer or (
                is_lost and (error.is_retryable or error.has_unanswered_copy)
            )
            if not error.is_retryable or time.monotonic() >= deadline:
                if has_unanswered_copy:
                    raise create_unknown_result_error(locator.name, error) from None
                raise
        time.sleep(RETRY_INTERVAL_SECONDS)


class SourceWatchdog:
    """Polled during MigrateVm. Returns True once the source has long shown no attempt."""

    def __init__(self, locator: VmLocator) -> None:
        self._locator = locator
        self._probe_time = self._activity_time = time.monotonic()

    def __call__(self) -> bool:
        if time.monotonic() - self._probe_time >= PROBE_INTERVAL_SECONDS:
            reply = None
            # The refusal of a probe is not the source's answer to MigrateVm.
            with contextlib.suppress(CutoverError):
                reply = self._locator.ask_host(self._locator.address, 2 * PROBE_INTERVAL_SECONDS)
            self._probe_time = time.monotonic()
            if reply is not None and reply.presence in BUSY_PRESENCES:
                self._activity_time = self._probe_time
        return time.monotonic() - self._activity_time >= self._locator.connection.timeout_seconds


def migrate_vm(locator: VmLocator, destination: str, require_peers: bool) -> Any:
    """Returns the AttemptSummary, once the directory has recorded it."""
    deadline = time.monotonic() + locator.connection.timeout_seconds
    while True:
        locator.wait_for_owner(deadline)
        request = api_pb2.MigrateVmRequest(
            id=locator.vm_id,
            destination=destination,
            require_peers=require_peers,
            max_epoch=locator.epoch,
        )
        try:
            reply = locator.connection.call_host_until_cancelled(
                locator.address,
                "Cutover/MigrateVm",
                request,
                api_pb2.MigrateVmReply,
                SourceWatchdog(locator),
            )
            break
        except CutoverError as error:
            if not error.is_answer:
                raise create_unknown_result_error(locator.name, error) from None
            if not error.is_retryable or time.monotonic() >= deadline:
                raise
        time.sleep(RETRY_INTERVAL_SECONDS)
    return reply.attempt
