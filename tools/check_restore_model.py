#!/usr/bin/env python3
"""Exhaustive model check of journal/directory-generations.md.

The model has one attempt to move one VM: its source, its destination, a third host and the
directory. The directory may be restored at any moment and any number of times, and no host is
told. A message or a write may take effect at any later time, any number of times or never, also
across a restore. Either side may crash and be fenced. Each mutant removes one rule and must
produce a counterexample, as must each of the two cases that no host can detect.

The design is checked twice: without a witness, and with one that may die. One witness stands for
any two quorums, which share a host.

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
SEALED_PHASES = ("sealed", "aborting", "released", "reclaiming", "abort_decided")
RUNNING_PHASES = ("idle", "copying", "resumed", "gated", "settling", "running")
HANDOFF_STATES = ("migrating", "committed", "abort_decided")
# "abandoned" is "aborted" as the destination writes it.
ABORTED_STATES = ("aborted", "abandoned")

# The writes that a host keeps sending in each phase.
WRITES_BY_PHASE = {
    "idle": ("claim_idle", "intent"),
    "copying": ("intent",),
    "sealed": ("claim_source",),
    "aborting": ("claim_source", "abort"),
    "released": ("claim_source",),
    "reclaiming": ("claim_source", "reclaim"),
    "abort_decided": ("uncontested_abort",),
    "resumed": ("record_abort",),
    "done": ("source_settle",),
    "ready": ("claim_destination", "commit"),
    "gated": ("uncontested_commit",),
    "settling": ("settle",),
    "running": ("settle",),
    "discarded": ("abandon",),
}
# The further writes of a side that has the witness's vote.
TAKEOVER_WRITES_BY_PHASE = {
    "aborting": ("uncontested_abort",),
    "reclaiming": ("uncontested_reclaim",),
    "ready": ("uncontested_commit",),
}
DESTINATION_WRITES = ("claim_destination", "commit", "uncontested_commit", "settle", "abandon")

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
WITNESS_MUTANTS = (
    "resume_without_vote",
    "settle_without_vote",
    "takeover_without_vote",
    "record_abort_before_vote",
    "undo_decided_abort",
)
DESIGNS = ("without_witness", "with_witness")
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
    is_destination_ahead: bool = False  # it has been attached to a generation after the intent's
    witness: str = "none"  # or "alive", or "dead", which includes its fence
    vote: int | None = None  # the side that asked the witness first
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
    return (record is not None and record.state in (*ABORTED_STATES, "abort_decided")
            and (record.has_owner_claim or mutant == "trust_old_abort"))


def is_committed(record: Record | None) -> bool:
    return record is not None and record.state == "committed" and record.has_destination_claim


def may_act_on_decision(state: State, host: int, record: Record | None) -> bool:
    """Returns whether the other side can no longer take over."""
    is_other_side_fenced = record is not None and 1 - host in state.fenced_hosts
    return state.witness != "alive" or state.vote == host or is_other_side_fenced


def may_take_over(state: State, host: int, record: Record | None) -> bool:
    """Returns whether only `host` has a claim, and the other side will never write one."""
    if record is None or record.state not in HANDOFF_STATES:
        return False
    claims = (record.has_owner_claim, record.has_destination_claim)
    is_other_side_gone = 1 - host in state.fenced_hosts or (
        host == SOURCE and not state.awaited_hosts)
    return claims[host] and not claims[1 - host] and is_other_side_gone


def step_witness(state: State, mutant: str) -> Iterator[Step]:
    for host in (SOURCE, DESTINATION):
        record, phase = read_record(state, host, mutant), state.get_phase(host)
        has_won = phase == "abort_decided" or (phase == "gated" and is_committed(record))
        is_survivor = phase in (*SEALED_PHASES, "ready") and may_take_over(state, host, record)
        is_free = state.vote is None or (is_survivor and mutant == "takeover_without_vote")
        if state.witness == "alive" and is_free and (has_won or is_survivor):
            yield f"witness votes for {HOST_NAMES[host]}", state._replace(vote=host)
        elif is_survivor and not has_won and state.vote == 1 - host:
            freed = (state._replace(source="done").send("confirm") if host == SOURCE
                     else state._replace(destination="discarded").send("reject"))
            yield f"witness refuses {HOST_NAMES[host]}", freed


def step_sealed_source(state: State, record: Record | None, mutant: str) -> Iterator[Step]:
    phase = state.source
    resumed = state._replace(source="resumed", has_source_resumed=True).send("abort")
    if phase == "sealed":
        yield "source times out", state._replace(source="aborting").send("abort")
        if "ready" in state.messages:
            yield "source releases", state._replace(source="released").send("release")
    if phase != "reclaiming" and "reject" in state.messages:
        yield "source resumes on reject", resumed
    if record and is_aborted(record, mutant):
        if record.state in ABORTED_STATES or mutant == "resume_without_vote":
            yield "source reads aborted", resumed
        else:
            yield "source reads its decided abort", state._replace(source="abort_decided")
    if phase == "abort_decided" and may_act_on_decision(state, SOURCE, record):
        yield "source acts on its decided abort", resumed
    if phase == "aborting" and is_committed(record):
        yield "source reads committed", state._replace(source="released")
    if phase == "released" and record and (
            DESTINATION in state.fenced_hosts or state.vote == SOURCE):
        yield "source reclaims", state._replace(source="reclaiming")
    if (record and record.state == "settled") or (
            phase != "reclaiming" and "resumed" in state.messages):
        yield "source frees its copy", state._replace(source="done").send("confirm")


def step_source(state: State, mutant: str) -> Iterator[Step]:
    record = read_record(state, SOURCE, mutant)
    if state.source in ("idle", "copying") and record == Record("migrating", True, True):
        yield "source confirms its intent", state._replace(
            source="copying", is_intent_current=True, is_destination_ahead=False)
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
        is_same_generation = not state.is_destination_ahead and state.is_intent_current == (
            state.attachments[DESTINATION] != "old")
        if "final" in state.messages and (is_same_generation or mutant == "accept_old_final"):
            yield "destination is ready", state._replace(destination="ready").send("ready")
    if state.destination == "ready":
        if "release" in state.messages or is_committed(record):
            phase = "settling" if state.witness == "none" else "gated"
            yield "destination runs the guest", state._replace(destination=phase).send("resumed")
        is_erased = (record is not None and record.state not in HANDOFF_STATES
                     and SOURCE in state.fenced_hosts)
        if ("abort" in state.messages or is_aborted(record, mutant)
                or (is_erased and mutant == "discard_without_claim")):
            yield "destination discards its copy", discarded
    if state.destination == "gated" and (
            may_act_on_decision(state, DESTINATION, record) or mutant == "settle_without_vote"):
        yield "destination may settle", state._replace(destination="settling")
    if state.destination in ("gated", "settling") and (
            "confirm" in state.messages or record == Record("settled")):
        yield "destination opens the gate", state._replace(destination="running",
                                                           has_gate_opened=True)


def apply_claim(record: Record, write: str, mutant: str) -> Record | None:
    """A side of an undecided handoff says that it holds its copy. That undoes an old decision."""
    if (record.state, write) in (("abandoned", "claim_source"), ("settled", "claim_destination")):
        return Record("aborted" if write == "claim_source" else "settled")
    if record.state == "settled" or (record.has_owner_claim and record.state in ABORTED_STATES):
        return None
    is_decided = is_committed(record) or is_aborted(record, "")
    if record.state not in HANDOFF_STATES:
        record = Record("migrating", has_owner_claim=False)
    if not is_decided and mutant != "keep_old_commit":
        record = record._replace(state="migrating")
    if write == "claim_source":
        return record._replace(has_owner_claim=True)
    return record._replace(has_destination_claim=True)


def apply_uncontested_write(record: Record, write: str, mutant: str) -> Record | None:
    """A claim and a decision, by a side that has won already or that takes over."""
    is_commit = write == "uncontested_commit"
    claimed = apply_claim(record, "claim_destination" if is_commit else "claim_source", mutant)
    if claimed and write == "uncontested_reclaim":
        return Record("aborted")
    if claimed and claimed.state == "migrating":
        return claimed._replace(state="committed" if is_commit else "abort_decided")
    return claimed


def apply_write(state: State, write: str, mutant: str) -> Record | None:
    """Returns the new record, or None if the write's condition is false."""
    record = state.record
    if write.startswith("uncontested_"):
        return apply_uncontested_write(record, write, mutant)
    if write in ("claim_source", "claim_destination"):
        return apply_claim(record, write, mutant)
    is_open = record.state in HANDOFF_STATES
    is_decidable = record.is_decidable() or mutant == f"{write}_with_one_claim"
    may_decide = record.state == "migrating" and is_decidable
    has_current_abort = record.state in ABORTED_STATES and record.has_owner_claim
    is_abort_final = mutant == "record_abort_before_vote"
    conditions_and_results = {
        "claim_idle": (record.state in ("earlier", "idle"), Record("idle")),
        "intent": (record.state in ("earlier", "idle") or not record.has_owner_claim,
                   Record("migrating", True, True)),
        "abort": (may_decide and record.has_owner_claim,
                  Record("aborted") if is_abort_final else record._replace(state="abort_decided")),
        "commit": (may_decide and record.has_destination_claim, record._replace(state="committed")),
        "reclaim": (is_open and is_decidable and record.has_owner_claim, Record("aborted")),
        "abandon": (is_open, Record("abandoned", record.has_owner_claim)),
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
    if phase == "gated" and record == Record("settled"):
        return True
    if phase in ("ready", "gated"):
        return record.state in HANDOFF_STATES and record.has_destination_claim
    if phase in ("resumed", "settling", "running"):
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
    is_destination_ahead = state.is_destination_ahead or (
        not state.is_intent_current and state.attachments[DESTINATION] != "old")
    return state._replace(
        is_destination_ahead=is_destination_ahead, attachments=("old",) * 3,
        record=Record(state.record.state, False, False),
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
        record = apply_write(state, write, mutant)
        if record and writer not in state.fenced_hosts:
            decisions = {record.state} & {"committed", "settled", "abort_decided", *ABORTED_STATES}
            yield f"directory applies {write}", state._replace(
                record=record, recorded_decisions=state.recorded_decisions | decisions)


def step_faults(state: State, mutant: str) -> Iterator[Step]:
    yield "source crashes", state._replace(source="dead").set_attachment(SOURCE, "old")
    yield "destination crashes", state._replace(destination="dead").set_attachment(
        DESTINATION, "old")
    if state.witness == "alive":
        yield "witness dies", state._replace(witness="dead")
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


def list_writes(state: State, host: int, mutant: str) -> tuple[str, ...]:
    phase = state.get_phase(host)
    if phase == "abort_decided" and mutant == "undo_decided_abort":
        return WRITES_BY_PHASE["aborting"]
    takeover_writes = TAKEOVER_WRITES_BY_PHASE.get(phase, ()) if state.vote == host else ()
    return WRITES_BY_PHASE.get(phase, ()) + takeover_writes


def send_writes(state: State, mutant: str) -> State:
    """Puts every write that a host may send in flight, since none has to apply."""
    writes = [write for host in (SOURCE, DESTINATION) if state.attachments[host] != "old"
              for write in list_writes(state, host, mutant)]
    return state._replace(writes=state.writes.union(writes))


def drop_unused_state(state: State) -> State:
    """Merges states that differ only in what no host will read again."""
    messages = state.messages
    if state.source in ("resumed", "done", "dead"):
        messages -= {"ready", "reject", "resumed"}
    if state.destination in ("running", "discarded", "dead"):
        messages -= {"release", "confirm", "abort"}
    if state.destination == "receiving":
        return state._replace(messages=messages)
    return state._replace(messages=messages - {"final"}, is_intent_current=False,
                          is_destination_ahead=False)


def step_without_fault(state: State, mutant: str) -> Iterator[Step]:
    yield from step_source(state, mutant)
    yield from step_destination(state, mutant)
    yield from step_witness(state, mutant)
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
    """Returns whether the VM runs, is lost, or has one copy that an operator must destroy."""
    has_copy = state.source in SEALED_PHASES or state.destination == "ready"
    needs_operator = (has_copy and bool(state.fenced_hosts) and not state.record.is_decidable()
                      and state.witness != "alive")
    return is_running_and_recorded(state) or state.is_reported_lost or needs_operator


class Search:
    """The reachable states, in breadth-first order."""

    def __init__(self, mutant: str) -> None:
        self.mutant = mutant
        has_witness = mutant in ("with_witness", *WITNESS_MUTANTS)
        initial_state = send_writes(State(witness="alive" if has_witness else "none"), mutant)
        self.parents: dict[State, Step | None] = {initial_state: None}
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
                successor = drop_unused_state(send_writes(successor, self.mutant))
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
    mutants = (*DESIGNS, *MUTANTS, *WITNESS_MUTANTS, *UNDETECTABLE_CASES)
    has_failed = False
    with ProcessPoolExecutor(max_workers=4) as executor:
        duplicates = executor.submit(check_duplicates_meet)
        for mutant, (state_count, violation) in zip(mutants, executor.map(check_model, mutants)):
            has_failed |= (mutant in DESIGNS) == bool(violation)
            if mutant in DESIGNS:
                print(f"{mutant}: {state_count} states, {violation or 'no violation'}")
            else:
                print(f"{mutant}: {violation or 'NOT DETECTED'}")
        trace = duplicates.result()
    print(f"two copies after a rollback: {f'NEVER MEET: {trace}' if trace else 'can always meet'}")
    return int(has_failed or trace is not None)


if __name__ == "__main__":
    sys.exit(main())
