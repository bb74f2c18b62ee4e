#!/usr/bin/env python3
"""Exhaustive model check of the handoff protocol in docs/protocol.md.

The model has one attempt to move one VM: its source, its destination, the directory and one
peer. A sent message may be delivered at any later time, any number of times, or never. Timeouts
may fire and either host may crash at any time. The directory may be restored at any moment, any
number of times. It checks safety, that recovery stays possible, and that two live hosts can
finish without the directory. Each mutant breaks one rule and must produce a counterexample.
A run takes about 10 minutes on 4 cores, or 1 with --operations=1.

Not modelled: time, pages, ports, direct mappings, a second attempt, a peer that migrates too,
and a false fence. A restore starts a generation in the same step; check_restore_model.py covers
the time in between, and the verdict that a VM is lost.
"""

import argparse
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Any, NamedTuple

SOURCE_EPOCH, COMMIT_EPOCH, ABORT_EPOCH = 1, 2, 3
SEALED_PHASES = ("sealed", "aborting", "released", "reclaiming")
SOURCE_REQUESTS = {"running": "begin", "sealed": "claim_source", "aborting": "abort",
                   "released": "claim_source", "reclaiming": "reclaim"}
MUTANTS = (
    "apply_after_seal",
    "no_deduplication",
    "abort_without_directory",
    "commit_without_directory",
    "release_while_aborting",
    "reject_after_ready",
    "no_abort_message",
    "no_destination_marker",
    "no_output_gate",
    "reclaim_without_fence",
    "confirm_while_reclaiming",
    "reclaim_after_confirm",
    "no_reclaim",
    "accept_stale_marker",
    "forward_without_applying",
)
RESTORE_MUTANTS = (
    "no_settle_of_erased_attempt",
    "no_source_claim",
    "abort_with_one_claim",
    "commit_with_one_claim",
    "reclaim_with_one_claim",
    "trust_old_abort",
)


class Guest(NamedTuple):
    applied: tuple[int, ...] = ()  # sequence numbers of applied peer operations
    output: int = 0  # epoch in which the guest produced its one output; 0 if none


class State(NamedTuple):
    operation_count: int  # how many operations the peer sends; constant in one run
    allows_restore: bool  # constant in one run
    source: str = "running"
    destination: str = "receiving"
    record: str = "migrating"  # directory: erased, migrating, committed, settled or aborted
    source_guest: Guest = Guest()
    destination_guest: Guest = Guest()
    destination_ran: bool = False
    destination_fenced: bool = False  # the directory has proof that the destination is dead
    # Whether each side has said, in the directory's generation, that it holds its copy.
    has_owner_claim: bool = True
    has_destination_claim: bool = True
    was_settled: bool = False  # so a backup may say so
    route: int = SOURCE_EPOCH
    acknowledged: int = 0
    observed_output: int = 0
    messages: frozenset[tuple[Any, ...]] = frozenset()

    def send(self, *message: Any) -> "State":
        return self._replace(messages=self.messages | {message})

    def has(self, *message: Any) -> bool:
        return message in self.messages


Step = tuple[str, State]


def serve_peer(state: State, side: str, epoch: int, mutant: str) -> Iterator[Step]:
    """Applies and acknowledges peer operations on the side that owns the VM."""
    field = f"{side}_guest"
    guest = getattr(state, field)
    for sequence in range(1, state.operation_count + 1):
        if not state.has("operation", side, sequence):
            continue
        last = max(guest.applied, default=0)
        if sequence == last + 1 or (mutant == "no_deduplication" and guest.applied == (sequence,)):
            updated = guest._replace(applied=(*guest.applied, sequence))
            yield f"{side} applies {sequence}", state._replace(**{field: updated})
        if sequence <= last:
            yield f"{side} acknowledges {sequence}", state.send("ack", sequence, epoch)
    if guest.output:
        yield f"{side} sends output", state.send("output", guest.output, epoch)


def apply_next(state: State, side: str, kind: str, mutant: str) -> Iterator[Step]:
    """Applies the next operation to a copy that does not run, and tells the next party."""
    field = f"{side}_guest"
    guest = getattr(state, field)
    sequence = max(guest.applied, default=0) + 1
    if not state.has(kind, side, sequence):
        return
    applied = state._replace(**{field: guest._replace(applied=(*guest.applied, sequence))})
    if side == "destination":
        acknowledged = applied.send("ack", sequence, SOURCE_EPOCH)
        yield f"destination applies forwarded {sequence}", acknowledged
    else:
        sender = state if mutant == "forward_without_applying" else applied
        yield f"source forwards {sequence}", sender.send("forward", "destination", sequence)


def step_source(state: State, record: str | None, mutant: str) -> Iterator[Step]:
    phase = state.source
    resumed = state._replace(source="resumed")
    if phase in ("running", "resumed"):
        epoch = SOURCE_EPOCH if phase == "running" else ABORT_EPOCH
        yield from serve_peer(state, "source", epoch, mutant)
        if not state.source_guest.output:
            guest = state.source_guest._replace(output=epoch)
            yield "guest runs on source", state._replace(source_guest=guest)
    if phase == "running":
        yield "source cancels before the seal", resumed
        sealed = state._replace(source="sealed").send("final", state.source_guest)
        yield "source seals", sealed.send("marker", COMMIT_EPOCH)
        yield "source seals and its marker is lost", sealed
    if phase == "resumed":
        announced = state.send("marker", ABORT_EPOCH)
        yield "source announces abort", announced.send("cas", "record_abort")
    if phase in SEALED_PHASES:
        yield from apply_next(state, "source", "operation", mutant)
    if phase == "sealed":
        if mutant == "apply_after_seal":
            yield from serve_peer(state, "source", SOURCE_EPOCH, mutant)
        if mutant == "abort_without_directory":
            yield "source resumes on timeout", resumed
        aborting = state._replace(source="aborting").send("cas", "abort")
        yield "source times out", aborting.send("abort")
    if phase in ("sealed", "aborting", "released") and state.has("reject"):
        yield "source resumes on reject", resumed
    may_release = phase == "sealed" or (phase == "aborting" and mutant == "release_while_aborting")
    if may_release and state.has("ready"):
        yield "source releases", state._replace(source="released").send("release")
    if phase in SEALED_PHASES and record == "aborted":
        yield "source reads aborted", resumed
    if phase == "aborting" and record == "committed":
        yield "source reads committed", state._replace(source="released")
    if phase == "done":
        yield "source requests the settle", state.send("cas", "source_settle")
    # A record shows the destination's fence only while it holds the attempt.
    sees_fence = state.destination_fenced and state.record != "erased"
    may_reclaim = sees_fence or mutant == "reclaim_without_fence"
    is_copy_kept = phase == "done" and mutant == "reclaim_after_confirm"
    if (phase == "released" or is_copy_kept) and may_reclaim and mutant != "no_reclaim":
        yield "source reclaims", state._replace(source="reclaiming").send("cas", "reclaim")
    if phase in SEALED_PHASES:
        done = state._replace(source="done").send("confirm")
        may_confirm = phase != "reclaiming" or mutant == "confirm_while_reclaiming"
        if record == "settled" or (may_confirm and state.has("resumed")):
            yield "source frees its copy", done


def step_destination(state: State, record: str | None, mutant: str) -> Iterator[Step]:
    phase = state.destination
    gated = state._replace(destination="gated", destination_ran=True)
    gated = gated.send("resumed").send("cas", "settle")
    is_asked_to_abort = state.has("abort") and mutant != "no_abort_message"
    may_reject_when_ready = is_asked_to_abort or mutant == "reject_after_ready"
    if phase == "receiving" or (phase == "ready" and may_reject_when_ready):
        yield "destination rejects", state._replace(destination="discarded").send("reject")
    if phase == "receiving":
        for message in state.messages:
            if message[0] == "final":
                ready = state._replace(destination="ready", destination_guest=message[1])
                yield "destination is ready", ready.send("ready")
    if phase == "ready":
        yield from apply_next(state, "destination", "forward", mutant)
        yield "destination times out", state.send("cas", "commit")
        if state.has("release") or record == "committed":
            yield "destination resumes", gated
        if mutant == "commit_without_directory":
            yield "destination resumes on timeout", gated
        if record == "aborted":
            yield "destination discards", state._replace(destination="discarded").send("reject")
    if phase in ("gated", "running") and not state.destination_guest.output:
        guest = state.destination_guest._replace(output=COMMIT_EPOCH)
        yield "guest runs on destination", state._replace(destination_guest=guest)
    if phase == "gated":
        if state.has("confirm") or record == "settled" or mutant == "no_output_gate":
            yield "destination opens the gate", state._replace(destination="running")
    if phase == "running":
        yield from serve_peer(state, "destination", COMMIT_EPOCH, mutant)
        if mutant != "no_destination_marker":
            yield "destination repeats the marker", state.send("marker", COMMIT_EPOCH)


def read_record(state: State, mutant: str) -> str:
    """Returns what the hosts believe: a decision needs its winner's claim."""
    is_old_abort = not state.has_owner_claim and mutant != "trust_old_abort"
    if (state.record == "aborted" and is_old_abort) or (
            state.record == "committed" and not state.has_destination_claim):
        return "migrating"
    return state.record


def apply_request(state: State, request: str, mutant: str) -> State | None:
    """Returns the state after the directory's write, or None if its condition is false."""
    record = read_record(state, mutant)
    if record in ("settled", "aborted"):
        return None
    if request in ("settle", "source_settle"):
        if record == "erased" and mutant == "no_settle_of_erased_attempt":
            return None
        return state._replace(record="settled", was_settled=True)
    aborted = state._replace(record="aborted", has_owner_claim=True)
    if request == "record_abort":
        return aborted
    if request == "begin":
        is_claimed = state.has_owner_claim or state.has_destination_claim
        return None if is_claimed else state._replace(
            record="migrating", has_owner_claim=True, has_destination_claim=True)
    claimed = state._replace(record="migrating" if record == "erased" else record)
    if request in ("claim_destination", "commit"):
        claimed = claimed._replace(has_destination_claim=True)
    elif mutant != "no_source_claim":
        claimed = claimed._replace(has_owner_claim=True)
    is_decidable = claimed.has_owner_claim and claimed.has_destination_claim
    if not is_decidable and mutant != f"{request}_with_one_claim":
        return claimed
    if request == "reclaim" or (request == "abort" and record != "committed"):
        return aborted
    return claimed._replace(record="committed") if request == "commit" else claimed


def step_directory(state: State, mutant: str) -> Iterator[Step]:
    for request in sorted(message[1] for message in state.messages if message[0] == "cas"):
        if state.destination_fenced and request in ("claim_destination", "commit", "settle"):
            continue
        if successor := apply_request(state, request, mutant):
            yield f"directory applies {request}", successor
    if state.destination == "dead":
        yield "destination is fenced", state._replace(destination_fenced=True)


def step_reports(state: State) -> Iterator[Step]:
    """In a new generation, each side claims its copy and repeats its request."""
    request = SOURCE_REQUESTS.get(state.source)
    is_repeat = state.source in ("aborting", "reclaiming")
    if request and (is_repeat or not state.has_owner_claim):
        yield f"source requests {request}", state.send("cas", request)
    if state.destination == "ready" and not state.has_destination_claim:
        yield "destination claims its copy", state.send("cas", "claim_destination")
    if state.destination in ("gated", "running"):
        yield "destination requests the settle", state.send("cas", "settle")


def step_restore(state: State) -> Iterator[Step]:
    """Replaces the record with a backup, and forgets the destination's fence."""
    if not state.allows_restore:
        return
    # A request of an earlier generation never applies.
    messages = frozenset(message for message in state.messages if message[0] != "cas")
    restored = state._replace(destination_fenced=False, has_owner_claim=False,
                              has_destination_claim=False, messages=messages)
    # "committed" without a claim is the same as "migrating".
    for backup in ("erased", "migrating", "aborted", *(["settled"] if state.was_settled else [])):
        yield f"directory is restored to {backup}", restored._replace(record=backup)


def step_peer(state: State, mutant: str) -> Iterator[Step]:
    side = "destination" if state.route == COMMIT_EPOCH else "source"
    for sequence in range(state.acknowledged + 1, state.operation_count + 1):
        yield f"peer sends {sequence} to {side}", state.send("operation", side, sequence)
    for kind, *fields in state.messages:
        if kind == "marker" and (fields[0] > state.route or mutant == "accept_stale_marker"):
            yield f"peer fences at epoch {fields[0]}", state._replace(route=fields[0])
        if kind == "ack" and fields[1] >= state.route and fields[0] > state.acknowledged:
            yield f"peer is told {fields[0]} was sent", state._replace(acknowledged=fields[0])
        if kind == "output" and fields[1] >= state.route and not state.observed_output:
            yield "peer observes output", state._replace(observed_output=fields[0])


def step_without_crash(state: State, mutant: str, is_directory_up: bool) -> Iterator[Step]:
    record = read_record(state, mutant) if is_directory_up else None
    yield from step_source(state, record, mutant)
    yield from step_destination(state, record, mutant)
    yield from step_peer(state, mutant)
    if is_directory_up:
        yield from step_directory(state, mutant)
        yield from step_reports(state)


def get_running_guests(state: State) -> list[Guest]:
    guests = [state.source_guest] if state.source in ("running", "resumed") else []
    return guests + ([state.destination_guest] if state.destination in ("gated", "running") else [])


def find_violation(previous: State, state: State) -> str | None:
    guests = get_running_guests(state)
    if len(guests) > 1:
        return "two hosts run the VM"
    for guest in guests:
        if guest.applied != tuple(range(1, len(guest.applied) + 1)):
            return "an operation was applied twice"
        if len(guest.applied) < state.acknowledged:
            return "an acknowledged operation is missing"
        if state.observed_output not in (0, guest.output):
            return "the peer observed an output that the guest never produced"
    record = read_record(state, "")
    if record == "aborted" and state.destination in ("gated", "running"):
        return "the destination runs a VM that the directory assigns to the source"
    if record == "aborted" and state.source == "done":
        return "the directory assigns the VM to a source that freed it"
    is_committed = record == "committed" and not state.has("reject")
    if (is_committed or record == "settled") and state.source == "resumed":
        return "the source runs a VM that the directory assigns to the destination"
    if state.route < previous.route:
        return "the peer's route moved to an older epoch"
    return None


def must_recover(state: State) -> bool:
    """Returns whether the promises require the VM to run again from this state."""
    if state.source != "dead":
        # The exception begins with RESUMED. check_gate_window.py shows that it is unavoidable.
        # A sealed copy needs an operator if the destination died before it claimed its own.
        is_decidable = state.has_destination_claim or state.source not in SEALED_PHASES
        return state.destination != "dead" or (is_decidable and not state.destination_ran)
    was_ready = state.destination != "dead" and state.has("ready")
    may_commit = state.has_owner_claim or state.has("release")
    return was_ready and (state.destination_ran or (may_commit and not state.has("abort")))


def is_serving(state: State) -> bool:
    is_open = state.source == "resumed" or state.destination == "running"
    return is_open and state.acknowledged == state.operation_count


def is_recovered(state: State) -> bool:
    return is_serving(state) and read_record(state, "") in ("settled", "aborted")


def find_recoverable(
    states: dict[State, Step | None],
    is_goal: Callable[[State], bool],
    mutant: str,
    is_directory_up: bool,
) -> set[State]:
    """Returns the states that can reach is_goal with no further crash."""
    predecessors: dict[State, list[State]] = defaultdict(list)
    for state in states:
        for _, successor in step_without_crash(state, mutant, is_directory_up):
            if successor != state:
                predecessors[successor].append(state)
    recoverable = {state for state in states if is_goal(state)}
    queue = deque(recoverable)
    while queue:
        for state in predecessors[queue.popleft()]:
            if state not in recoverable:
                recoverable.add(state)
                queue.append(state)
    return recoverable


def format_trace(parents: dict[State, Step | None], state: State) -> str:
    labels = []
    while (parent := parents[state]) is not None:
        label, state = parent
        labels.append(label)
    return "; ".join(reversed(labels))


def check_model(initial: State, mutant: str) -> tuple[int, str | None]:
    """Returns the state count and the shortest counterexample, if any."""
    parents: dict[State, Step | None] = {initial: None}
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        steps = list(step_without_crash(state, mutant, is_directory_up=True))
        steps.extend(step_restore(state))
        steps.append(("source crashes", state._replace(source="dead")))
        steps.append(("destination crashes", state._replace(destination="dead")))
        for label, successor in steps:
            if violation := find_violation(state, successor):
                return len(parents), f"{violation}: {format_trace(parents, state)}; {label}"
            if successor not in parents:
                parents[successor] = (label, state)
                queue.append(successor)

    recoverable = find_recoverable(parents, is_recovered, mutant, is_directory_up=True)
    for state in parents:
        if must_recover(state) and state not in recoverable:
            return len(parents), f"the VM can never recover: {format_trace(parents, state)}"
    recoverable = find_recoverable(parents, is_serving, mutant, is_directory_up=False)
    for state in parents:
        if "dead" not in (state.source, state.destination) and state not in recoverable:
            return len(parents), f"live hosts need the directory: {format_trace(parents, state)}"
    return len(parents), None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--operations", type=int, default=2, choices=(1, 2),
                        help="how many operations the peer sends")
    operation_count = parser.parse_args().operations
    # A restore multiplies the states, so that run has one operation less.
    runs = [(State(operation_count, False), mutant) for mutant in ("", *MUTANTS)]
    runs += [(State(operation_count - 1, True), mutant) for mutant in ("", *RESTORE_MUTANTS)]
    has_failed = False
    with ProcessPoolExecutor(max_workers=4) as executor:
        results = executor.map(check_model, *zip(*runs))
        for (initial, mutant), (state_count, violation) in zip(runs, results):
            has_failed |= bool(mutant) != bool(violation)
            if mutant:
                print(f"{mutant}: {violation or 'NOT DETECTED'}")
            else:
                name = "protocol with a restore" if initial.allows_restore else "protocol"
                print(f"{name}: {state_count} states, {violation or 'no violation'}")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
