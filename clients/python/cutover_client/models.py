"""The values that the client takes and returns. proto/cutover/v1 describes each field."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from enum import Enum, auto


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
class Vm:
    name: str
    host: str
    epoch: int
    # "running", "migrating", "suspended" or "lost".
    state: str
    memory_bytes: int


@dataclass(frozen=True)
class DrainSettings:
    """A field that is None keeps its present value, or its default in a new drain."""

    max_in_flight: int | None = None
    bandwidth_bytes_per_second: int | None = None
    require_peers: bool | None = None
    deadline: datetime | None = None


@dataclass(frozen=True)
class PlannedMove:
    vm: str
    source: str
    # Empty for a blocker.
    destination: str
    reason: str


@dataclass(frozen=True)
class DrainPlan:
    fits: bool
    moves: tuple[PlannedMove, ...]
    blockers: tuple[PlannedMove, ...]
    estimated_time: timedelta
    will_miss_deadline: bool = False


@dataclass(frozen=True)
class WaitingVm:
    name: str
    # "migrating", "queued", "backoff", "no_destination", "not_draining" or "incoming".
    wait_reason: str
    wait_detail: str


@dataclass(frozen=True)
class HostDrain:
    name: str
    state: HostDrainState
    safe_to_reboot: bool
    detail: str
    vms: tuple[WaitingVm, ...]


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
    # None if unknown: from watch_drain before the end, or from a host of version 0.4.0.
    lost_vms: tuple[LostVm, ...] | None = None
    lost_vm_count: int = 0
    will_miss_deadline: bool = False

    @property
    def has_ended(self) -> bool:
        return self.state not in (DrainState.RUNNING, DrainState.PAUSED)
