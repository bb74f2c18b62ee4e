"""The calls and values of rollouts. proto/cutover/v1/drain.proto describes each field."""

import contextlib
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Any

from cutover.v1 import drain_pb2

from cutover_client.connection import Connection, CutoverError
from cutover_client.conversions import check_sequence, get_enum_name

MIN_POLL_INTERVAL_SECONDS = 0.2
POLL_INTERVAL_SECONDS_PER_HOST = 0.002
# The hosts write a rollout back within this time after a restore of etcd.
MISSING_ROLLOUT_TIMEOUT_SECONDS = 30.0
MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class RolloutSettings:
    """None keeps the present value, or the default in a new rollout."""

    max_unavailable: int | None = None
    canary_count: int | None = None
    soak: timedelta | None = None
    reboot_timeout: timedelta | None = None
    is_restart_only: bool | None = None
    is_manual: bool | None = None


@dataclass(frozen=True)
class RolloutHost:
    name: str
    # "waiting", "draining", "ready", "patching", "patched", "skipped" or "failed".
    state: str
    detail: str
    is_canary: bool


@dataclass(frozen=True)
class Rollout:
    id: int
    # "running", "paused", "stopped", "completed" or "cancelled".
    state: str
    detail: str
    hosts: tuple[RolloutHost, ...]
    lost_vms: tuple[str, ...]
    # The v1.RolloutStatus.
    message: Any = field(compare=False, repr=False)

    @property
    def has_succeeded(self) -> bool:
        return (
            self.state == "completed"
            and not self.lost_vms
            and all(host.state == "patched" for host in self.hosts)
        )


@dataclass(frozen=True)
class RolloutPlan:
    fits: bool
    # In the order of their patch.
    hosts: tuple[str, ...]
    # The reasons, by host.
    skipped_hosts: dict[str, str]
    blockers: dict[str, str]
    estimated_time: timedelta
    min_free_bytes: int


@dataclass(frozen=True)
class RolloutCost:
    vm_count: int
    move_count: int
    failed_attempt_count: int
    paused_time: timedelta
    max_pause: timedelta
    max_peer_stall: timedelta
    throttled_time: timedelta
    wire_bytes: int


@dataclass(frozen=True)
class RolloutReport:
    rollout: Rollout
    total: RolloutCost
    vms: dict[str, RolloutCost]
    # By KEY=VALUE.
    labels: dict[str, RolloutCost]


class RolloutCalls(ABC):
    """The methods of Client for the fleet's one rollout."""

    _connection: Connection

    @abstractmethod
    def _send_command(self, method: str, request: Any, reply_type: Any) -> Any:
        """Sends `request` so that it takes effect once."""

    def plan_rollout(
        self,
        hosts: Sequence[str] = (),
        racks: Sequence[int] = (),
        settings: RolloutSettings = RolloutSettings(),
        reboot_time: timedelta | None = None,
    ) -> RolloutPlan:
        """Gives the order, the time and the least free memory. Changes nothing."""
        request = create_start_request(hosts, racks, settings)
        request.expected_reboot_ms = encode_duration(reboot_time) or 0
        reply_type = drain_pb2.RolloutPlan
        plan = self._connection.call_method("RolloutService/PlanRollout", request, reply_type)
        return RolloutPlan(
            fits=plan.fits,
            hosts=tuple(step.host for step in plan.steps),
            skipped_hosts={entry.host: entry.reason for entry in plan.skipped_hosts},
            blockers={entry.host: entry.reason for entry in plan.blockers},
            estimated_time=plan.estimated_ms * MILLISECOND,
            min_free_bytes=plan.min_free_bytes,
        )

    def start_rollout(
        self,
        hosts: Sequence[str] = (),
        racks: Sequence[int] = (),
        settings: RolloutSettings = RolloutSettings(),
        is_awaited: bool = True,
    ) -> int:
        """Starts or joins the rollout of `hosts` and `racks`, or else of all, and returns its id.

        With `is_awaited`, a repeat also joins it after its end, until watch_rollout has seen that.
        """
        request = create_start_request(hosts, racks, settings)
        request.is_awaited = is_awaited
        reply_type = drain_pb2.StartRolloutResponse
        return int(self._send_command("RolloutService/StartRollout", request, reply_type).id)

    def get_rollout(self) -> Rollout:
        request, reply_type = drain_pb2.GetRolloutRequest(), drain_pb2.RolloutStatus
        return decode_rollout(
            self._connection.call_method("RolloutService/GetRollout", request, reply_type)
        )

    def watch_rollout(self, rollout_id: int) -> Iterator[Rollout]:
        """Yields each new status, through any outage, until it is neither running nor paused."""
        previous: Rollout | None = None
        last_time = time.monotonic()
        while previous is None or previous.state in ("running", "paused"):
            host_count = len(previous.hosts) if previous else 0
            time.sleep(max(MIN_POLL_INTERVAL_SECONDS, host_count * POLL_INTERVAL_SECONDS_PER_HOST))
            try:
                rollout = self.get_rollout()
            except CutoverError as error:
                if not error.is_retryable and not error.is_overload:
                    raise
                last_time = time.monotonic()
                continue
            if rollout.id != rollout_id:
                is_expired = time.monotonic() - last_time > MISSING_ROLLOUT_TIMEOUT_SECONDS
                if rollout.id < rollout_id and not is_expired:
                    continue
                message = f"rollout_id is {rollout_id}, but the latest rollout is {rollout.id}"
                raise CutoverError("NOT_FOUND", message)
            last_time = time.monotonic()
            if rollout != previous:
                yield rollout
            previous = rollout
        # If this fails, the next start_rollout joins it and reports the result again.
        with contextlib.suppress(CutoverError):
            self._update_rollout("ACTION_ACKNOWLEDGE", rollout_id=rollout_id)

    def get_rollout_report(self) -> RolloutReport:
        request, reply_type = drain_pb2.GetRolloutReportRequest(), drain_pb2.RolloutReport
        reply = self._connection.call_method("RolloutService/GetRolloutReport", request, reply_type)
        return RolloutReport(
            rollout=decode_rollout(reply.status),
            total=decode_cost(reply.total),
            vms={cost.name: decode_cost(cost) for cost in reply.vms},
            labels={cost.name: decode_cost(cost) for cost in reply.labels},
        )

    def pause_rollout(self) -> None:
        self._update_rollout("ACTION_PAUSE")

    def resume_rollout(self, settings: RolloutSettings = RolloutSettings()) -> None:
        """A stopped rollout also tries its failed and skipped hosts again."""
        self._update_rollout("ACTION_RESUME", settings)

    def cancel_rollout(self) -> None:
        """The hosts that it is draining return to service soon afterwards."""
        self._update_rollout("ACTION_CANCEL")

    def _update_rollout(
        self, action: str, settings: RolloutSettings = RolloutSettings(), rollout_id: int = 0
    ) -> None:
        request = drain_pb2.UpdateRolloutRequest(
            id=rollout_id, action=action, settings=encode_settings(settings)
        )
        reply_type = drain_pb2.UpdateRolloutResponse
        self._send_command("RolloutService/UpdateRollout", request, reply_type)


def encode_duration(duration: timedelta | None) -> int | None:
    return None if duration is None else duration // MILLISECOND


def encode_settings(settings: RolloutSettings) -> Any:
    return drain_pb2.RolloutSettings(
        max_unavailable=settings.max_unavailable,
        canary_count=settings.canary_count,
        soak_ms=encode_duration(settings.soak),
        reboot_timeout_ms=encode_duration(settings.reboot_timeout),
        is_restart_only=settings.is_restart_only,
        is_manual=settings.is_manual,
    )


def create_start_request(
    hosts: Sequence[str], racks: Sequence[int], settings: RolloutSettings
) -> Any:
    return drain_pb2.StartRolloutRequest(
        hosts=check_sequence("hosts", hosts),
        racks=racks,
        is_whole_fleet=not hosts and not racks,
        settings=encode_settings(settings),
    )


def decode_rollout(status: Any) -> Rollout:
    hosts = tuple(
        RolloutHost(
            host.name,
            get_enum_name(drain_pb2.RolloutHostState, host.state, "ROLLOUT_HOST_STATE_").lower(),
            host.detail,
            host.is_canary,
        )
        for host in status.hosts
    )
    state = get_enum_name(drain_pb2.RolloutState, status.state, "ROLLOUT_STATE_").lower()
    lost_vms = tuple(vm.name for vm in status.lost_vms)
    return Rollout(status.id, state, status.detail, hosts, lost_vms, status)


def decode_cost(cost: Any) -> RolloutCost:
    return RolloutCost(
        vm_count=cost.vm_count,
        move_count=cost.move_count,
        failed_attempt_count=cost.failed_attempt_count,
        paused_time=timedelta(microseconds=cost.paused_us),
        max_pause=timedelta(microseconds=cost.max_pause_us),
        max_peer_stall=timedelta(microseconds=cost.max_peer_stall_us),
        throttled_time=timedelta(microseconds=cost.throttled_us),
        wire_bytes=cost.wire_bytes,
    )
