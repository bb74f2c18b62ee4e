"""The record of one run. Times are seconds on one monotonic clock."""

import collections
import contextlib
import dataclasses
import json
import math
import time
from dataclasses import dataclass, field


@dataclass
class Call:
    """One line sent to `cutover guest`. `reply` is None if none arrived."""

    client: int
    vm: str
    request: dict
    reply: dict | None
    start: float
    end: float
    # The fields that the reply must have, as a list of alternatives.
    expected: list = field(default_factory=lambda: [{"ok": True}])
    # The VM whose loss may change the reply.
    peer: str | None = None
    # For a notify, the port of `peer` that it raises.
    target_port: int | None = None
    # For a read or write, the name of the memory range. Its writes are sequential.
    cell: str | None = None

    @property
    def op(self):
        return self.request["op"]

    @property
    def is_ok(self):
        return bool(self.reply and self.reply["ok"])

    @property
    def error(self):
        return (self.reply or {}).get("error")

    @property
    def is_expected(self):
        return self.reply is not None and any(
            fields.items() <= self.reply.items() for fields in self.expected)

    @property
    def latest_effect_time(self):
        """A call that was not acknowledged may take effect at any later time."""
        return self.end if self.is_ok else math.inf


@dataclass
class Observation:
    """One VM in the output of `vm list`, or of a `migrate` that moved it.

    A VM that a listing lacks after a restore counts as lost, with no host and epoch 0.
    """

    vm: str
    host: str
    epoch: int
    state: str
    start: float
    end: float
    destination: str | None = None


@dataclass
class Listing:
    """One `vm list`. `exit_status` is None if it hung."""

    names: list
    exit_status: int | None
    start: float
    end: float
    message: str = ""


@dataclass
class Creation:
    """One `vm create` of a VM that runs the load."""

    vm: str
    start: float
    end: float


@dataclass
class Migration:
    """One `cutover migrate`. `result` is its JSON output, or empty."""

    vm: str
    destination: str | None
    exit_status: int
    result: dict
    start: float
    end: float
    message: str = ""


@dataclass
class Command:
    """One operator's command. `result` is its JSON output, or None."""

    arguments: list
    exit_status: int
    result: object
    start: float
    end: float
    message: str = ""

    @property
    def vm(self):
        match self.arguments:
            case ["vm", _, name, *_] | ["migrate", name, *_]:
                return name
        return None

    @property
    def is_definite(self):
        """Exit status 1 is a refusal only where the output says that nothing happened."""
        if self.exit_status != 1:
            return True
        if self.arguments[0] == "migrate":
            return self.result is not None
        return (self.arguments[:2] == ["vm", "destroy"] and "is migrating" in self.message
                and "not yet known" not in self.message)


@dataclass
class Reading:
    """The cordoned and the fenced "hosts", or the active "drain" of the drained host."""

    subject: str
    value: dict | None
    start: float
    end: float


@dataclass
class LateCopy:
    """A copy of a request that `host` received and answered after its command had returned."""

    method: str
    host: str
    start: float
    end: float


@dataclass
class Console:
    """What `vm console` printed for a native guest in the run, and with --no-follow after it."""

    vm: str
    peer: str
    lines: list
    final_lines: list = field(default_factory=list)
    # None while the command runs.
    exit_status: int | None = None
    message: str = ""


@dataclass
class Setup:
    """The spare hosts: the one that operators drain, and those between which they migrate."""

    drained_host: str
    probe_hosts: list


@dataclass
class Fault:
    """A fault of `nodes`. A kill's or restore's were gone at `exit_time`, and back at `end`."""

    kind: str
    nodes: list
    start: float
    end: float
    exit_time: float = math.inf
    detail: str = ""
    # For a restore, a time before which no restored member ran. 0 if it is unknown.
    restart_time: float = 0

    @property
    def is_client_fault(self):
        """Its one node is then from format_client_node, and `detail` is the client's VM."""
        return self.kind.startswith("client_")


@dataclass
class Backup:
    """One backup of etcd. `name` is the `detail` of each fault that restores it."""

    name: str
    start: float
    end: float


@dataclass
class Procedure:
    """One finished function of procedures.py."""

    name: str
    start: float
    end: float


@dataclass
class Failure:
    """A process that exited by itself, or a step of the run that could not finish."""

    message: str
    end: float


@dataclass
class FinalState:
    """`host list` and `vm list` after every fault is repaired and the cluster is idle."""

    hosts: list
    vms: list


EVENT_TYPES = {event_type.__name__: event_type
               for event_type in (Call, Observation, Listing, Migration, Command, Reading, LateCopy,
                                  Creation, Setup, Console, Fault, Backup, Procedure, Failure,
                                  FinalState)}


class History:
    """A list of events. Any thread may add one."""

    def __init__(self, events=()):
        self.events = list(events)
        self.origin = time.monotonic()

    def get_time(self):
        return round(time.monotonic() - self.origin, 6)

    def add(self, event):
        self.events.append(event)

    def add_failure(self, message):
        self.add(Failure(message, self.get_time()))

    def select(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def list_restores(self):
        return [fault for fault in self.select(Fault) if fault.kind == "restore"]

    def write(self, path):
        with open(path, "w") as file:
            for event in list(self.events):
                file.write(json.dumps({"type": type(event).__name__, **vars(event)}) + "\n")

    @classmethod
    def read(cls, path):
        with open(path) as file:
            return cls(EVENT_TYPES[row.pop("type")](**row) for row in map(json.loads, file))


@contextlib.contextmanager
def record_fault(run, kind, nodes, detail=""):
    fault = Fault(kind, list(nodes), run.history.get_time(), math.inf, math.inf, detail)
    run.history.add(fault)
    try:
        yield fault
    finally:
        fault.end = run.history.get_time()


def format_client_node(client):
    return f"client{client}"


def group_by(items, get_key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def format_event(event):
    """Return one line of JSON, with long values truncated."""
    def truncate(value):
        if isinstance(value, dict):
            return {key: truncate(item) for key, item in value.items()
                    if item not in (None, math.inf)}
        if isinstance(value, list):
            return [truncate(item) for item in value]
        return value[:600] if isinstance(value, str) and " " in value else (
            value[:32] if isinstance(value, str) else value)
    return f"{type(event).__name__} {json.dumps(truncate(dataclasses.asdict(event)))}"
