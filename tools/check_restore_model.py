#!/usr/bin/env python3
"""Exhaustive model check of journal/directory-generations.md.

The model has one attempt to move one VM: its source, its destination, a third host and the
directory. The directory may be restored at any moment and any number of times, and no host is
told. A message or a write may take effect at any later time, any number of times or never, also
across a restore. Either side may crash and be fenced. Each mutant removes one rule and must
produce a counterexample, as must each of the two cases that no host can detect.

Only equality with the directory's generation matters, so each generation is stored as a boolean.
A restore keeps the generation, which is the worst case: every write in flight still applies.

Not modelled: time, the guest's state and peers (see check_handoff_model.py), a second attempt,
names, cordons, registration, a false fence, and hosts of earlier versions.
"""

import sys
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

SOURCE, DESTINATION, THIRD_HOST = range(3)
HOST_NAMES = ("source", "destination", "third host")
SEALED_PHASES = ("sealed", "aborting", "released", "reclaiming")
RUNNING_PHASES = ("idle", "copying", "resumed", "gated", "running")
HANDOFF_STATES = ("migrating", "committed")

# The writes that a host keeps sending in each phase.
WRITES_BY_PHASE = {
    "idle": ("claim_idle", "intent"),
    "copying": ("intent",),
    "sealed": ("claim_source",),
    "aborting": ("claim_source", "abort"),
    "released": ("claim_source",),
    "reclaiming": ("claim_source", "reclaim"),
    "resumed": ("record_abort",),
    "done": ("source_settle",),
    "ready": ("claim_destination", "commit"),
    "gated": ("settle",),
    "running": ("settle",),
    "discarded": ("abandon",),
}
DESTINATION_WRITES = ("claim_destination", "commit", "settle", "abandon")

MUTANTS = (
    "attach_without_voucher",
    "act_without_stream_check",
    "abort_with_one_claim",
    "commit_with_one_claim",
    "reclaim_with_one_claim",
    "trust_old_abort",
    "keep_old_commit",
    "discard_without_claim",
    "accept_old_final",
    "report_before_claim",
    "lost_while_recovering",
    "lost_only_if_fenced",
)
UNDETECTABLE_CASES = ("rollback_with_live_stream", "unnamed_destination")


class Record(NamedTuple):
    # "earlier" names a previous owner, which is fenced, or stands for a missing record. "idle"
    # names the source, before the attempt.
    state: str
    # Whether owner_generation and destination_generation equal the directory's generation.
    has_owner_claim: bool = True
    has_destination_claim: bool = False

    def is_decidable(self) -> bool:
        return self.has_owner_claim and self.has_destination_claim


class State(NamedTuple):
    source: str = "idle"
    destination: str = "receiving"
    # By host. "attached"; "unverified", which has the directory's generation and no live stream,
    # and may not know that; or "old", which has an earlier generation.
    attachments: tuple[str, ...] = ("attached",) * 3
    record: Record = Record("idle")
    fenced_hosts: frozenset[int] = frozenset()
    awaited_hosts: frozenset[int] = frozenset()  # empty once the directory is open
    messages: frozenset[str] = frozenset()
    writes: frozenset[str] = frozenset()  # in flight under the directory's generation
    is_intent_current: bool = True  # the source last confirmed it in the directory's generation
    # The rest is history, which no host reads.
    recorded_decisions: frozenset[str] = frozenset()
    has_source_resumed: bool = False
    has_gate_opened: bool = False
    is_reported_lost: bool = False

    def send(self, message: str) -> "State":
        return self._replace(messages=self.messages | {message})

    def get_phase(self, host: int) -> str:
        return (self.source, self.destination, "observing")[host]

    def list_live_hosts(self) -> list[int]:
        return [host for host in range(3) if self.get_phase(host) != "dead"]

    def set_attachment(self, host: int, attachment: str) -> "State":
        return self._replace(
            attachments=(*self.attachments[:host], attachment, *self.attachments[host + 1:]))

    def count_running_copies(self) -> int:
        return (self.source in RUNNING_PHASES) + (self.destination in RUNNING_PHASES)


Step = tuple[str, State]


def read_record(state: State, host: int, mutant: str) -> Record | None:
    """Returns the record, if `host` may act on what it reads."""
    attachment = state.attachments[host]
    skips_check = mutant == "act_without_stream_check" and attachment == "unverified"
    return state.record if attachment == "attached" or skips_check else None


def is_aborted(record: Record | None, mutant: str) -> bool:
    return (record is not None and record.state == "aborted"
            and (record.has_owner_claim or mutant == "trust_old_abort"))


def is_committed(record: Record | None) -> bool:
    return record is not None and record.state == "committed" and record.has_destination_claim


def step_sealed_source(state: State, record: Record | None, mutant: str) -> Iterator[Step]:
    phase = state.source
    resumed = state._replace(source="resumed", has_source_resumed=True).send("abort")
    if phase == "sealed":
        yield "source times out", state._replace(source="aborting").send("abort")
        if "ready" in state.messages:
            yield "source releases", state._replace(source="released").send("release")
    if phase != "reclaiming" and "reject" in state.messages:
        yield "source resumes on reject", resumed
    if is_aborted(record, mutant):
        yield "source reads aborted", resumed
    if phase == "aborting" and is_committed(record):
        yield "source reads committed", state._replace(source="released")
    if phase == "released" and record and DESTINATION in state.fenced_hosts:
        yield "source reclaims", state._replace(source="reclaiming")
    if (record and record.state == "settled") or (
            phase != "reclaiming" and "resumed" in state.messages):
        yield "source frees its copy", state._replace(source="done").send("confirm")


def step_source(state: State, mutant: str) -> Iterator[Step]:
    record = read_record(state, SOURCE, mutant)
    if state.source in ("idle", "copying") and record == Record("migrating", True, True):
        yield "source confirms its intent", state._replace(source="copying", is_intent_current=True)
    if state.source == "copying":
        yield "source seals", state._replace(source="sealed").send("final")
        yield "source cancels", state._replace(source="resumed", has_source_resumed=True).send(
            "abort")
    if state.source in SEALED_PHASES:
        yield from step_sealed_source(state, record, mutant)


def step_destination(state: State, mutant: str) -> Iterator[Step]:
    record = read_record(state, DESTINATION, mutant)
    discarded = state._replace(destination="discarded").send("reject")
    if state.destination == "receiving":
        yield "destination rejects", discarded
        is_same_generation = state.is_intent_current == (state.attachments[DESTINATION] != "old")
        if "final" in state.messages and (is_same_generation or mutant == "accept_old_final"):
            yield "destination is ready", state._replace(destination="ready").send("ready")
    if state.destination == "ready":
        if "release" in state.messages or is_committed(record):
            yield "destination runs the guest", state._replace(destination="gated").send("resumed")
        is_erased = (record is not None and record.state not in HANDOFF_STATES
                     and SOURCE in state.fenced_hosts)
        if ("abort" in state.messages or is_aborted(record, mutant)
                or (is_erased and mutant == "discard_without_claim")):
            yield "destination discards its copy", discarded
    if state.destination == "gated" and (
            "confirm" in state.messages or record == Record("settled")):
        yield "destination opens the gate", state._replace(destination="running",
                                                           has_gate_opened=True)


def apply_claim(record: Record, write: str, mutant: str) -> Record | None:
    """A side of an undecided handoff says that it holds its copy. That undoes an old decision."""
    is_decided = record.has_owner_claim and record.state == "aborted"
    is_decided |= record.state == "settled" or is_committed(record)
    if is_decided:
        return None
    if record.state not in HANDOFF_STATES:
        record = Record("migrating", has_owner_claim=False)
    if mutant != "keep_old_commit":
        record = record._replace(state="migrating")
    if write == "claim_source":
        return record._replace(has_owner_claim=True)
    return record._replace(has_destination_claim=True)


def apply_write(record: Record, write: str, mutant: str) -> Record | None:
    """Returns the new record, or None if the write's condition is false."""
    if write in ("claim_source", "claim_destination"):
        return apply_claim(record, write, mutant)
    is_open = record.state in HANDOFF_STATES
    is_decidable = record.is_decidable() or mutant == f"{write}_with_one_claim"
    may_decide = record.state == "migrating" and is_decidable
    has_current_abort = record.state == "aborted" and record.has_owner_claim
    conditions_and_results = {
        "claim_idle": (record.state in ("earlier", "idle"), Record("idle")),
        "intent": (record.state in ("earlier", "idle") or not record.has_owner_claim,
                   Record("migrating", True, True)),
        "abort": (may_decide and record.has_owner_claim, Record("aborted")),
        "commit": (may_decide and record.has_destination_claim, record._replace(state="committed")),
        "reclaim": (is_open and is_decidable and record.has_owner_claim, Record("aborted")),
        "abandon": (is_open, Record("aborted", record.has_owner_claim)),
        "record_abort": (True, Record("aborted")),
        "settle": (not has_current_abort, Record("settled")),
        "source_settle": (record.state != "settled" and not has_current_abort,
                          Record("settled", record.has_destination_claim)),
    }
    condition, result = conditions_and_results[write]
    return result if condition else None


def has_claimed_copy(state: State, host: int) -> bool:
    record, phase = state.record, state.get_phase(host)
    if phase in ("idle", "copying"):
        return record.has_owner_claim and record.state != "earlier"
    if phase in SEALED_PHASES:
        return record.state in HANDOFF_STATES and record.has_owner_claim
    if phase == "ready":
        return record.state in HANDOFF_STATES and record.has_destination_claim
    if phase in ("resumed", "gated", "running"):
        return record == Record("aborted" if phase == "resumed" else "settled")
    return True


def is_lost(state: State, mutant: str) -> bool:
    record = state.record
    if state.awaited_hosts and mutant != "lost_while_recovering":
        return False
    owner = DESTINATION if record.state == "settled" else SOURCE
    sides = [] if record.state == "earlier" else [(owner, record.has_owner_claim)]
    if record.state in HANDOFF_STATES:
        sides.append((DESTINATION, record.has_destination_claim))
    if mutant == "lost_only_if_fenced":
        # The previous owner need not be fenced.
        return bool(sides) and all(host in state.fenced_hosts for host, _ in sides)
    return all(host in state.fenced_hosts or not has_claim for host, has_claim in sides)


def start_generation(state: State, host: int, mutant: str) -> State:
    awaited_hosts = {SOURCE} if mutant == "unnamed_destination" else {SOURCE, DESTINATION}
    return state._replace(
        attachments=("old",) * 3, record=Record(state.record.state, False, False),
        awaited_hosts=frozenset(awaited_hosts) - state.fenced_hosts, writes=frozenset(),
        is_intent_current=False).set_attachment(host, "attached")


def step_recovery(state: State, mutant: str) -> Iterator[Step]:
    live_hosts = state.list_live_hosts()
    has_voucher = any(state.attachments[host] == "attached" for host in live_hosts)
    for host in live_hosts:
        name = HOST_NAMES[host]
        if state.attachments[host] != "attached":
            # Its wait for a voucher may time out although there is one.
            yield f"{name} starts a generation", start_generation(state, host, mutant)
            if has_voucher or mutant == "attach_without_voucher":
                yield f"{name} attaches", state.set_attachment(host, "attached")
        elif host in state.awaited_hosts and (
                has_claimed_copy(state, host) or mutant == "report_before_claim"):
            yield f"{name} reports", state._replace(awaited_hosts=state.awaited_hosts - {host})
    for host in {SOURCE, DESTINATION}.difference(live_hosts):
        yield f"{HOST_NAMES[host]} is fenced", state._replace(
            fenced_hosts=state.fenced_hosts | {host}, awaited_hosts=state.awaited_hosts - {host})
    if read_record(state, THIRD_HOST, mutant) and is_lost(state, mutant):
        yield "third host reports the VM as lost", state._replace(is_reported_lost=True)


def step_directory(state: State, mutant: str) -> Iterator[Step]:
    for write in sorted(state.writes):
        writer = DESTINATION if write in DESTINATION_WRITES else SOURCE
        record = apply_write(state.record, write, mutant)
        if record and writer not in state.fenced_hosts:
            decisions = {record.state} & {"committed", "settled", "aborted"}
            yield f"directory applies {write}", state._replace(
                record=record, recorded_decisions=state.recorded_decisions | decisions)


def step_faults(state: State, mutant: str) -> Iterator[Step]:
    yield "source crashes", state._replace(source="dead").set_attachment(SOURCE, "old")
    yield "destination crashes", state._replace(destination="dead").set_attachment(
        DESTINATION, "old")
    for host, attachment in enumerate(state.attachments):
        if attachment == "attached":
            yield f"{HOST_NAMES[host]} loses its stream", state.set_attachment(host, "unverified")
    restored = state._replace(fenced_hosts=frozenset(), awaited_hosts=frozenset())
    record_states = ["earlier", "idle", "migrating", *sorted(state.recorded_decisions)]
    if mutant == "rollback_with_live_stream":
        # A backup that old would only add a false loss.
        record_states.remove("earlier")
    else:
        restored = restored._replace(attachments=tuple(
            "old" if attachment == "old" else "unverified" for attachment in state.attachments))
    for name in record_states:
        yield f"directory is restored to {name}", restored._replace(
            record=Record(name, True, name in HANDOFF_STATES))


def send_writes(state: State) -> State:
    """Puts every write that a host may send in flight, since none has to apply."""
    writes = [write for host in (SOURCE, DESTINATION) if state.attachments[host] != "old"
              for write in WRITES_BY_PHASE.get(state.get_phase(host), ())]
    return state._replace(writes=state.writes.union(writes))


def step_without_fault(state: State, mutant: str) -> Iterator[Step]:
    yield from step_source(state, mutant)
    yield from step_destination(state, mutant)
    yield from step_directory(state, mutant)
    yield from step_recovery(state, mutant)


def find_violation(previous: State, state: State) -> str | None:
    if state.count_running_copies() > 1:
        return "two hosts run the VM"
    if state.source == "resumed" and state.has_gate_opened:
        return "the source runs without the destination's acknowledged changes"
    if state.destination in RUNNING_PHASES and state.has_source_resumed:
        return "the destination runs without the source's acknowledged changes"
    if state.is_reported_lost and state.count_running_copies():
        return "a VM that was reported as lost runs"
    is_discarded = (previous.destination, state.destination) == ("ready", "discarded")
    if is_discarded and "abort" not in state.messages:
        return "the destination discarded the only copy"
    return None


def is_running_and_recorded(state: State) -> bool:
    host = SOURCE if state.source in RUNNING_PHASES else DESTINATION
    return (state.get_phase(host) in ("idle", "resumed", "running") and not state.awaited_hosts
            and state.attachments[host] == "attached" and has_claimed_copy(state, host))


def is_resolved(state: State) -> bool:
    """Returns whether the VM runs, is lost, or has one copy that an operator must decide."""
    has_copy = state.source in SEALED_PHASES or state.destination == "ready"
    needs_operator = has_copy and bool(state.fenced_hosts) and not state.record.is_decidable()
    return is_running_and_recorded(state) or state.is_reported_lost or needs_operator


class Search:
    """The reachable states, in breadth-first order."""

    def __init__(self, mutant: str) -> None:
        self.mutant = mutant
        self.parents: dict[State, Step | None] = {send_writes(State()): None}
        # Over the steps that are no faults.
        self.predecessors: dict[State, list[State]] = defaultdict(list)

    def explore(self, checks_safety: bool) -> str | None:
        """Returns the shortest trace that breaks safety, if any."""
        queue = deque(self.parents)
        while queue:
            state = queue.popleft()
            steps = [(*step, False) for step in step_without_fault(state, self.mutant)]
            steps += [(*step, True) for step in step_faults(state, self.mutant)]
            for label, successor, is_fault in steps:
                if checks_safety and (violation := find_violation(state, successor)):
                    return f"{violation}: {self.format_trace(state)}; {label}"
                successor = send_writes(successor)
                if not is_fault:
                    self.predecessors[successor].append(state)
                if successor not in self.parents:
                    self.parents[successor] = (label, state)
                    queue.append(successor)
        return None

    def find_dead_end(self, states: Iterable[State],
                      is_goal: Callable[[State], bool]) -> str | None:
        """Returns the trace to one of `states` that cannot reach a goal without a further fault."""
        reaching = set(filter(is_goal, self.parents))
        queue = deque(reaching)
        while queue:
            new_states = set(self.predecessors[queue.popleft()]) - reaching
            reaching |= new_states
            queue.extend(new_states)
        return next((self.format_trace(state) for state in states if state not in reaching), None)

    def format_trace(self, state: State) -> str:
        labels = []
        while (parent := self.parents[state]) is not None:
            label, state = parent
            labels.append(label)
        return "; ".join(reversed(labels))


def check_model(mutant: str) -> tuple[int, str | None]:
    """Returns the state count and a counterexample, if any."""
    search = Search(mutant)
    violation = search.explore(checks_safety=True)
    if not violation and (trace := search.find_dead_end(search.parents, is_resolved)):
        violation = f"the VM neither runs nor is lost: {trace}"
    live_states = (state for state in search.parents if len(state.list_live_hosts()) == 3)
    if not violation and (trace := search.find_dead_end(live_states, is_running_and_recorded)):
        violation = f"two live hosts need an operator: {trace}"
    return len(search.parents), violation


def check_duplicates_meet() -> str | None:
    """Returns a trace to two running copies of which the lower epoch can never read the other."""
    search = Search("rollback_with_live_stream")
    search.explore(checks_safety=False)
    duplicates = (state for state in search.parents if state.count_running_copies() > 1)
    return search.find_dead_end(duplicates, lambda state: is_aborted(
        read_record(state, DESTINATION, ""), "") and state.source == "resumed")


def main() -> int:
    mutants = ("", *MUTANTS, *UNDETECTABLE_CASES)
    has_failed = False
    with ProcessPoolExecutor(max_workers=4) as executor:
        duplicates = executor.submit(check_duplicates_meet)
        for mutant, (state_count, violation) in zip(mutants, executor.map(check_model, mutants)):
            has_failed |= bool(mutant) != bool(violation)
            if mutant:
                print(f"{mutant}: {violation or 'NOT DETECTED'}")
            else:
                print(f"design: {state_count} states, {violation or 'no violation'}")
        trace = duplicates.result()
    print(f"two copies after a rollback: {f'NEVER MEET: {trace}' if trace else 'can always meet'}")
    return int(has_failed or trace is not None)


if __name__ == "__main__":
    sys.exit(main())
