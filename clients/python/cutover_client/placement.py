"""Placement outside drains: new VMs and rebalances."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from cutover.v1 import api_pb2

from cutover_client import images, vm_operations
from cutover_client.connection import RETRY_INTERVAL_SECONDS, Connection, CutoverError

MAX_CONFLICT_COUNT = 128
MAX_REFUSAL_COUNT = 64
PROBE_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class RebalanceMove:
    vm: str
    memory_bytes: int
    source: str
    destination: str
    # "planned", "moved" or "failed".
    state: str
    reason: str


@dataclass(frozen=True)
class MemoryUse:
    """The reserved share of a host's memory, from 0 to 1, over the uncordoned hosts."""

    min: float
    mean: float
    max: float


@dataclass(frozen=True)
class Rebalance:
    moves: tuple[RebalanceMove, ...]
    before: MemoryUse
    # With the moves that have not failed.
    after: MemoryUse
    unreachable_hosts: tuple[str, ...]


def decode_rebalance(reply: Any) -> Rebalance:
    moves = tuple(
        RebalanceMove(
            move.vm, move.memory_bytes, move.source, move.destination,
            api_pb2.RebalanceMove.State.Name(move.state).lower(), move.reason,
        )
        for move in reply.moves
    )
    before, after = (MemoryUse(use.min, use.mean, use.max) for use in (reply.before, reply.after))
    return Rebalance(moves, before, after, tuple(reply.unreachable_hosts))


def place_and_create_vm(
    connection: Connection, spec: Any, image: bytes, arguments: Sequence[bytes]
) -> Any:
    """Returns the VmInfo. Only a refusal leads to another host, so at most one creates the VM."""
    request = api_pb2.PlaceVmRequest(spec=spec, has_image=bool(image),
                                     has_recent_image=images.is_recent_image(image))
    refusal = None
    while True:
        try:
            reply = connection.call_method(
                "PlacementService/PlaceVm", request, api_pb2.PlaceVmReply
            )
        except CutoverError as error:
            raise refusal if refusal and not error.is_retryable else error from None
        host = api_pb2.HostInfo(name=reply.host, api_address=reply.api_address)
        max_bytes = reply.max_reserved_bytes if reply.HasField("max_reserved_bytes") else None
        try:
            return vm_operations.create_vm(connection, spec, host, image, arguments, max_bytes)
        except CutoverError as error:
            is_refusal = error.code in ("RESOURCE_EXHAUSTED", "FAILED_PRECONDITION")
            if error.code == "ABORTED" and request.conflict_count < MAX_CONFLICT_COUNT:
                request.conflict_count += 1
                time.sleep(RETRY_INTERVAL_SECONDS)
            elif is_refusal and len(request.excluded_hosts) < MAX_REFUSAL_COUNT:
                request.excluded_hosts.append(reply.host)
                refusal = error
            else:
                raise


def create_silence_check(connection: Connection, address: str) -> Callable[[], bool]:
    probe_time = time.monotonic()

    def is_silent() -> bool:
        nonlocal probe_time
        if time.monotonic() - probe_time < PROBE_INTERVAL_SECONDS:
            return False
        try:
            connection.call_host(
                address, "Cutover/GetHostStatus", api_pb2.GetHostStatusRequest(),
                api_pb2.HostStatus, connection.timeout_seconds,
            )
        except CutoverError as error:
            if not error.is_answer:
                return True
        probe_time = time.monotonic()
        return False

    return is_silent


def plan_rebalance(connection: Connection) -> Any:
    request = api_pb2.PlanRebalanceRequest()
    return connection.call_method(
        "PlacementService/PlanRebalance", request, api_pb2.RebalanceReply
    )


def run_rebalance(connection: Connection) -> Any:
    """The host that has answered the plan runs it. Returns the RebalanceReply."""
    plan_rebalance(connection)
    address = connection.get_last_endpoint()
    try:
        return connection.call_host_until_cancelled(
            address, "PlacementService/Rebalance", api_pb2.RebalanceRequest(),
            api_pb2.RebalanceReply, create_silence_check(connection, address),
        )
    except CutoverError as error:
        if error.is_answer:
            raise
        message = f"some VMs may have moved ({error}); repeat the call to continue"
        raise CutoverError("UNKNOWN", message) from None
