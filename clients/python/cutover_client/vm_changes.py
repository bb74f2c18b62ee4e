"""Updates of a VM's attributes, and the cancellation of its move."""

import time
from collections.abc import Mapping
from typing import Any

from cutover.v1 import api_pb2, types_pb2

from cutover_client.connection import RETRY_INTERVAL_SECONDS, CutoverError
from cutover_client.locator import VmLocator
from cutover_client.vm_operations import create_unknown_result_error

SCOPES = {"host": types_pb2.ANTI_AFFINITY_SCOPE_HOST, "rack": types_pb2.ANTI_AFFINITY_SCOPE_RACK}


def encode_scope(scope: str) -> Any:
    if scope not in SCOPES:
        raise ValueError(f"anti_affinity_scope is {scope!r}; expected 'host' or 'rack'")
    return SCOPES[scope]


def encode_labels(labels: Mapping[str, str] | None) -> list[Any]:
    if labels is None:
        return []
    if not isinstance(labels, Mapping) or not all(
        isinstance(text, str) for item in labels.items() for text in item
    ):
        raise TypeError(f"labels is {labels!r}; expected a mapping of strings to strings")
    return [types_pb2.Label(key=key, value=value) for key, value in sorted(labels.items())]


def call_owner(locator: VmLocator, method: str, request: Any, reply_type: Any) -> Any:
    connection = locator.connection
    request.id = locator.vm_id
    try:
        return connection.call_host(
            locator.address, method, request, reply_type, connection.timeout_seconds
        )
    except CutoverError as error:
        if error.code != "UNIMPLEMENTED":
            raise
        message = f"the host of VM {locator.name} runs a version before 0.7.0"
        raise CutoverError("FAILED_PRECONDITION", message) from None


def update_vm(locator: VmLocator, request: Any) -> Any:
    """Returns the VmInfo, once the directory has recorded the change."""
    deadline = time.monotonic() + locator.connection.timeout_seconds
    may_have_applied = False
    while True:
        is_sent = False
        try:
            request.expected_revision = locator.read_record().vm.spec.revision
            locator.wait_for_owner(deadline)
            is_sent = True
            return call_owner(locator, "Cutover/UpdateVm", request, api_pb2.UpdateVmReply).vm
        except CutoverError as error:
            may_have_applied |= is_sent and (error.is_retryable or error.code == "UNKNOWN")
            is_transient = error.is_retryable or error.code == "OUT_OF_RANGE"
            if not is_transient or time.monotonic() >= deadline:
                if may_have_applied and error.code != "INVALID_ARGUMENT":
                    raise create_unknown_result_error(locator.name, error) from None
                raise
        time.sleep(RETRY_INTERVAL_SECONDS)


def cancel_migration(locator: VmLocator) -> bool:
    vm = locator.read_record().vm
    deadline = time.monotonic() + locator.connection.timeout_seconds
    if vm.state == api_pb2.VmInfo.SUSPENDED:
        message = f"the attempt to move VM {locator.name} has sealed, and runs to its end"
        raise CutoverError("FAILED_PRECONDITION", message)
    locator.wait_for_owner(deadline)
    ended_error = CutoverError(
        "FAILED_PRECONDITION", f"the attempt to move VM {locator.name} has ended already"
    )
    if vm.source and (vm.source != vm.host or locator.epoch > vm.epoch):
        raise ended_error
    request = api_pb2.CancelMigrationRequest(max_epoch=locator.epoch)
    try:
        reply = call_owner(
            locator, "Cutover/CancelMigration", request, api_pb2.CancelMigrationReply
        )
    except CutoverError as error:
        if not error.is_answer:
            raise create_unknown_result_error(locator.name, error) from None
        raise ended_error if error.is_retryable else error from None
    # So that the caller's next request finds the VM at rest.
    while reply.was_cancelled and time.monotonic() < deadline:
        vm = locator.read_record().vm
        if not vm.source or vm.epoch > request.max_epoch:
            break
        time.sleep(RETRY_INTERVAL_SECONDS)
    return bool(reply.was_cancelled)
