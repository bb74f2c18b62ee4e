"""The values that the client takes and returns. proto/cutover/v1 describes each field."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta
from enum import Enum, auto
from typing import Any


class DrainState(Enum):
    RUNNING = auto()
    PAUSED = auto()
    COMPLETED = auto()
    CANCELLED = auto()
    STOPPED = auto()
    DEADLINE_EXCEEDED = auto()


class HostDrainState(Enum):
    PENDING = auto()
    DRAINING = auto()
    PAUSED = auto()
    STOPPED = auto()
    DEADLINE_EXCEEDED = auto()
    DRAINED = auto()
    FENCED = auto()
    CANCELLED = auto()
    UNREACHABLE = auto()


@dataclass(frozen=True)
class Host:
    name: str
    rack: int | None
    incarnation: int
    version: str
    is_cordoned: bool
    is_fenced: bool


@dataclass(frozen=True)
class HostStatus:
    """What a host says of itself."""

    host: Host
    vm_count: int
    safe_to_reboot: bool
    is_draining: bool
    memory_bytes: int
    reserved_bytes: int
    pool: str
    api_address: str
    metrics_url: str
    # The time since its machine booted.
    machine_uptime: timedelta | None = None


@dataclass(frozen=True)
class GuestExit:
    # Empty if the program exited.
    crash_reason: str
    status: int


@dataclass(frozen=True)
class Vm:
    name: str
    host: str
    epoch: int
    # "running", "migrating", "suspended", "lost", "unknown", "exited" or "crashed".
    state: str
    memory_bytes: int
    id: int = 0
    anti_affinity_group: str = ""
    pool: str = ""
    # The two sides, while an attempt is in progress.
    source: str = ""
    destination: str = ""
    exit: GuestExit | None = None
    # It stays suspended until `destroy_vm`.
    needs_decision: bool = False
    priority: int = 0
    affinity_group: str = ""
    # "host" or "rack".
    anti_affinity_scope: str = "host"
    labels: dict[str, str] = field(default_factory=dict, hash=False)


@dataclass(frozen=True)
class Channel:
    port: int
    is_bound: bool
    # None if that VM was destroyed.
    remote: str | None
    remote_port: int | None
    is_pending: bool
    is_masked: bool


@dataclass(frozen=True)
class Port:
    # "free", "unbound" or "bound".
    state: str
    remote: str | None
    remote_port: int | None
    bind_count: int


@dataclass(frozen=True)
class ConsoleChunk:
    # Counted in bytes from the start of the output. It skips what the guest has overwritten.
    offset: int
    data: bytes
    # Set if no output will follow.
    exit: GuestExit | None


@dataclass(frozen=True)
class Attempt:
    vm: str
    epoch: int
    source: str
    destination: str
    # "completed", "aborted", "refused" or "reclaimed".
    outcome: str
    reason: str
    blackout: timedelta
    # None if the VM did not move, or a peer's host did not report.
    peer_stall: timedelta | None
    # "limit", "link", "path", "source", "destination" or None.
    bottleneck: str | None
    wire_bytes: int
    end_time: datetime
    # The AttemptSummary, which has every measurement.
    message: Any = field(compare=False, repr=False)

    @property
    def has_moved(self) -> bool:
        return self.outcome == "completed"


@dataclass(frozen=True)
class DrainSettings:
    """A field that is None keeps its present value, or its default in a new drain."""

    max_in_flight: int | None = None
    bandwidth_bytes_per_second: int | None = None
    require_peers: bool | None = None
    deadline: datetime | None = None
    max_aborts: int | None = None
    abort_window: timedelta | None = None
    urgent: bool | None = None


@dataclass(frozen=True)
class PlannedMove:
    vm: str
    source: str
    # Empty for a blocker.
    destination: str
    reason: str
    # For a VM on a host that is not draining: the larger VM that takes its memory there.
    makes_room_for: str = ""


@dataclass(frozen=True)
class DrainPlan:
    fits: bool
    moves: tuple[PlannedMove, ...]
    blockers: tuple[PlannedMove, ...]
    estimated_time: timedelta
    will_miss_deadline: bool = False
    estimated_bytes: int = 0
    busiest_link: str = ""


@dataclass(frozen=True)
class WaitingVm:
    name: str
    # "migrating", "queued", "backoff", "no_destination", "not_draining" or "incoming".
    wait_reason: str
    wait_detail: str


@dataclass(frozen=True)
class Transfer:
    destination: str
    bytes_per_second: int
    # As in Attempt.
    bottleneck: str | None
    # The VM that is being copied. Its limit is 0 unless it is throttled.
    vm: str = ""
    dirty_bytes_per_second: int = 0
    dirty_limit_bytes_per_second: int = 0


@dataclass(frozen=True)
class HostDrain:
    name: str
    state: HostDrainState
    safe_to_reboot: bool
    detail: str
    vms: tuple[WaitingVm, ...]
    transfers: tuple[Transfer, ...] = ()
    # On the wire, with the pages that are sent again.
    bytes_per_second: int = 0
    # The limit in force; 0 means unlimited.
    bandwidth_limit_bytes_per_second: int = 0


@dataclass(frozen=True)
class LostVm:
    name: str
    host: str


@dataclass(frozen=True)
class Drain:
    id: int
    state: DrainState
    moved_vm_count: int
    remaining_vm_count: int
    estimated_time_left: timedelta | None
    hosts: tuple[HostDrain, ...]
    # None if unknown: from watch_drain before the end.
    lost_vms: tuple[LostVm, ...] | None = None
    lost_vm_count: int = 0
    will_miss_deadline: bool = False
    # The host that is expected to finish last, while the drain is running.
    straggler: str | None = None
    # If etcd was restored, lost_vms lacks the VMs of these hosts that are newer than the backup.
    hosts_with_unknown_vms: tuple[str, ...] = ()
    # Its racks were listed while the directory was recovering, so it may lack a silent host.
    may_lack_hosts: bool = False

    @property
    def has_ended(self) -> bool:
        return self.state not in (DrainState.RUNNING, DrainState.PAUSED)


@dataclass(frozen=True)
class PhaseTimes:
    """When the sources ended a phase. None if that depends on one that has not."""

    p50: timedelta | None
    p90: timedelta | None
    max: timedelta | None
    mean: timedelta | None


@dataclass(frozen=True)
class LastHost:
    host: str
    # None while it holds VMs.
    finish: timedelta | None
    # Such as "more_work" or "slow_destination".
    cause: str
    detail: str


@dataclass(frozen=True)
class TimeBreakdown:
    """Where a drain's time went; see docs/drain-time.md."""

    # None if no rate is known.
    limit: timedelta | None
    limit_method: str | None
    start: PhaseTimes
    first_copy: PhaseTimes
    finish: PhaseTimes
    # Shares of the sources' time until finish.p90, by name. The first two add up to 1.
    sending: dict[str, float]
    waiting: dict[str, float]
    bottlenecks: dict[str, float]
    last_hosts: tuple[LastHost, ...]
    # The TimeBreakdown message, which also has the series over time.
    message: Any = field(compare=False, repr=False)


@dataclass(frozen=True)
class DrainReport:
    drain: Drain
    attempts: tuple[Attempt, ...]
    # None from a host before version 0.7.0.
    time_breakdown: TimeBreakdown | None = None
