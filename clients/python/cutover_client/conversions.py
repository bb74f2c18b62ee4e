"""Converts between the protobuf messages and the values of cutover_client.models."""

from collections.abc import Sequence
from datetime import datetime, timedelta, timezone
from typing import Any

from cutover.v1 import api_pb2, drain_pb2, types_pb2

from cutover_client import models


def check_sequence(name: str, value: Sequence[Any]) -> Sequence[Any]:
    """Returns `value`. A string would count as a sequence of its letters."""
    if isinstance(value, (str, bytes)):
        raise TypeError(f"{name} is {value!r}; expected a sequence, such as [{value!r}]")
    return value


def get_enum_name(enum_type: Any, value: int, prefix: str) -> str:
    return str(enum_type.Name(value)).removeprefix(prefix)


def encode_settings(settings: models.DrainSettings) -> Any:
    deadline, window = settings.deadline, settings.abort_window
    return drain_pb2.DrainSettings(
        max_in_flight=settings.max_in_flight,
        bandwidth_bytes_per_second=settings.bandwidth_bytes_per_second,
        require_peers=settings.require_peers,
        deadline_unix_ms=None if deadline is None else round(deadline.timestamp() * 1000),
        max_aborts=settings.max_aborts,
        abort_window_ms=None if window is None else window // timedelta(milliseconds=1),
        urgent=settings.urgent,
    )


def decode_host(status: Any) -> models.Host:
    info = status.info
    return models.Host(
        name=info.name,
        rack=info.rack if info.HasField("rack") else None,
        incarnation=info.incarnation,
        version=info.version,
        is_cordoned=status.is_cordoned,
        is_fenced=info.is_fenced,
    )


def decode_host_status(status: Any) -> models.HostStatus:
    return models.HostStatus(
        host=decode_host(status),
        vm_count=status.vm_count,
        safe_to_reboot=status.safe_to_reboot,
        is_draining=status.is_draining,
        memory_bytes=status.info.memory_bytes,
        reserved_bytes=status.reserved_bytes,
        pool=status.info.pool,
        api_address=status.info.api_address,
        metrics_url=status.info.metrics_url,
        machine_uptime=(
            timedelta(milliseconds=status.machine_uptime_ms)
            if status.HasField("machine_uptime_ms")
            else None
        ),
    )


def decode_exit(message: Any) -> models.GuestExit | None:
    """Decodes the field `exit` of `message`."""
    if not message.HasField("exit"):
        return None
    return models.GuestExit(message.exit.crash_reason, message.exit.status)


def decode_channel(channel: Any, remote: str | None) -> models.Channel:
    return models.Channel(
        port=channel.port,
        is_bound=channel.is_bound,
        remote=remote,
        remote_port=channel.remote_port if channel.is_bound else None,
        is_pending=channel.is_pending,
        is_masked=channel.is_masked,
    )


def decode_bottleneck(value: int) -> str | None:
    return get_enum_name(types_pb2.Bottleneck, value, "BOTTLENECK_").lower() if value else None


def decode_transfer(transfer: Any) -> models.Transfer:
    bottleneck = decode_bottleneck(transfer.bottleneck)
    return models.Transfer(transfer.destination, transfer.bytes_per_second, bottleneck,
                           transfer.vm, transfer.dirty_bytes_per_second,
                           transfer.dirty_limit_bytes_per_second)


def decode_attempt(attempt: Any) -> models.Attempt:
    outcome = get_enum_name(types_pb2.MigrationOutcome, attempt.outcome, "MIGRATION_OUTCOME_")
    peer_stall = timedelta(microseconds=attempt.peer_stall_us)
    return models.Attempt(
        vm=attempt.vm_name,
        epoch=attempt.epoch,
        source=attempt.source,
        destination=attempt.destination,
        outcome=outcome.lower(),
        reason=attempt.reason,
        blackout=timedelta(microseconds=attempt.blackout_us),
        peer_stall=peer_stall if attempt.HasField("peer_stall_us") else None,
        bottleneck=decode_bottleneck(attempt.bottleneck),
        wire_bytes=attempt.wire_bytes,
        end_time=datetime.fromtimestamp(attempt.end_unix_ms / 1000, timezone.utc),
        message=attempt,
    )


def decode_seconds(message: Any, name: str) -> timedelta | None:
    return timedelta(seconds=getattr(message, name)) if message.HasField(name) else None


def decode_time_breakdown(breakdown: Any) -> models.TimeBreakdown:
    def decode_phase(phase: Any) -> models.PhaseTimes:
        names = ("p50", "p90", "max", "mean")
        return models.PhaseTimes(*(decode_seconds(phase, name) for name in names))

    return models.TimeBreakdown(
        limit=decode_seconds(breakdown, "limit_seconds"),
        limit_method=breakdown.limit_method or None,
        start=decode_phase(breakdown.start),
        first_copy=decode_phase(breakdown.first_copy),
        finish=decode_phase(breakdown.finish),
        sending={share.name: share.fraction for share in breakdown.sending},
        waiting={share.name: share.fraction for share in breakdown.waiting},
        bottlenecks={share.name: share.fraction for share in breakdown.bottlenecks},
        last_hosts=tuple(
            models.LastHost(
                host.host, decode_seconds(host, "finish_seconds"), host.cause, host.detail
            )
            for host in breakdown.last_hosts
        ),
        message=breakdown,
    )


def decode_vm(info: Any) -> models.Vm:
    return models.Vm(
        name=info.spec.name,
        host=info.host,
        epoch=info.epoch,
        state=get_enum_name(api_pb2.VmInfo.State, info.state, "STATE_").lower(),
        memory_bytes=info.spec.memory_bytes,
        id=info.spec.id,
        anti_affinity_group=info.spec.anti_affinity_group,
        pool=info.spec.pool,
        source=info.source,
        destination=info.destination,
        exit=decode_exit(info),
        needs_decision=info.needs_decision,
        priority=info.spec.priority,
        affinity_group=info.spec.affinity_group,
        anti_affinity_scope="rack" if info.spec.anti_affinity_scope else "host",
        labels={label.key: label.value for label in info.spec.labels},
    )


def decode_move(move: Any) -> models.PlannedMove:
    return models.PlannedMove(
        move.vm, move.source, move.destination, move.reason, move.makes_room_for
    )


def decode_plan(plan: Any) -> models.DrainPlan:
    return models.DrainPlan(
        fits=plan.fits,
        moves=tuple(map(decode_move, plan.moves)),
        blockers=tuple(map(decode_move, plan.blockers)),
        estimated_time=timedelta(milliseconds=plan.estimated_ms),
        will_miss_deadline=plan.will_miss_deadline,
        estimated_bytes=plan.estimated_bytes,
        busiest_link=plan.busiest_link,
    )


def decode_waiting_vm(vm: Any) -> models.WaitingVm:
    reason = get_enum_name(drain_pb2.WaitReason, vm.wait_reason, "WAIT_REASON_")
    return models.WaitingVm(vm.name, reason.lower(), vm.wait_detail)


def decode_host_drain(host: Any) -> models.HostDrain:
    state_name = get_enum_name(drain_pb2.HostDrainState, host.state, "HOST_DRAIN_STATE_")
    return models.HostDrain(
        name=host.name,
        state=models.HostDrainState[state_name],
        safe_to_reboot=host.safe_to_reboot,
        detail=host.detail,
        vms=tuple(map(decode_waiting_vm, host.vms)),
        transfers=tuple(map(decode_transfer, host.transfers)),
        bytes_per_second=host.bytes_per_second,
        bandwidth_limit_bytes_per_second=host.bandwidth_limit_bytes_per_second,
    )


def decode_drain(status: Any) -> models.Drain:
    progress = status.progress
    time_left = timedelta(milliseconds=progress.estimated_remaining_ms)
    lost_vms = tuple(models.LostVm(vm.name, vm.host) for vm in status.lost_vms)
    return models.Drain(
        id=status.id,
        state=models.DrainState[get_enum_name(drain_pb2.DrainState, status.state, "DRAIN_STATE_")],
        moved_vm_count=progress.moved_vm_count,
        remaining_vm_count=progress.remaining_vm_count,
        estimated_time_left=time_left if progress.HasField("estimated_remaining_ms") else None,
        hosts=tuple(map(decode_host_drain, status.hosts)),
        lost_vms=lost_vms if status.is_loss_checked else None,
        lost_vm_count=progress.lost_vm_count,
        will_miss_deadline=status.will_miss_deadline,
        straggler=status.straggler or None,
        hosts_with_unknown_vms=tuple(status.hosts_with_unknown_vms),
        may_lack_hosts=status.may_lack_hosts,
    )
