"""P6: operators' commands and readings are linearizable.

A command with a definite result takes effect once, between its start and its end. One with an
unknown result takes effect at most once, at any time after its start. A late copy is a second
effect, or the effect of a refused command, so no order explains the next reading.
"""

import math
from dataclasses import dataclass, replace
from typing import Callable

from history import Command, Fault, FinalState, Listing, Observation, Reading, Setup, group_by
from listing_checks import get_backup_time

EVIDENCE_COUNT = 8
# The id of a drain that no reply or reading has named.
UNSEEN_ID = -1
DESTROYED = "destroyed"
# A VM that was destroyed after a backup is lost once that is restored.
REVIVED = "revived"
RESTING_STATES = ("running", "lost")


@dataclass
class Operation:
    """`apply` returns the states that can follow a state: none if it contradicts the result."""

    event: object
    apply: Callable
    is_definite: bool = True


def add_configuration(configurations, state, applied, spent):
    """Return whether it is new. One that has spent fewer unknown results explains more."""
    known = configurations.setdefault((state, applied), [])
    if any(other <= spent for other in known):
        return False
    known[:] = [other for other in known if not spent <= other] + [spent]
    return True


def apply_through(configurations, operations, pending, last_index):
    """Return the configurations that orders of `pending` reach by applying `last_index`."""
    queue = [(*key, spent) for key, known in configurations.items() for spent in known]
    results = {}
    for state, applied, spent in queue:
        if last_index in applied:
            add_configuration(results, state, applied - {last_index}, spent)
            continue
        for index in pending - applied - spent:
            sets = (applied | {index}, spent) if operations[index].is_definite else (
                applied, spent | {index})
            queue += [(successor, *sets) for successor in operations[index].apply(state)
                      if add_configuration(configurations, successor, *sets)]
    return results


def find_contradiction(operations, initial_state):
    """Return the first event that no order explains, after the commands before it, or []."""
    boundaries = sorted(
        [(item.event.start, False, index) for index, item in enumerate(operations)] +
        [(item.event.end, True, index) for index, item in enumerate(operations)
         if item.is_definite])
    configurations, pending, commands = {(initial_state, frozenset()): [frozenset()]}, set(), []
    for _, is_end, index in boundaries:
        event = operations[index].event
        if not is_end:
            pending.add(index)
            commands += [event] if isinstance(event, Command) else []
            continue
        configurations = apply_through(configurations, operations, pending, index)
        pending.remove(index)
        if not configurations:
            return [*(item for item in commands[-EVIDENCE_COUNT:] if item is not event), event]
    return []


@dataclass(frozen=True)
class HostState:
    is_cordoned: bool = False
    drain_id: int | None = None
    is_paused: bool = False
    max_in_flight: int = 0
    highest_drain_id: int = 0


def start_drain(state, command, drain_ids):
    started = replace(state, is_cordoned=True, max_in_flight=int(command.arguments[-1]))
    if state.drain_id is not None:
        is_expected = command.result in (None, {"id": state.drain_id, "was_joined": True})
        return [started] if is_expected else []
    if command.result is None:
        return [replace(started, drain_id=UNSEEN_ID)] + [
            replace(started, drain_id=item, highest_drain_id=item)
            for item in drain_ids if item > state.highest_drain_id]
    drain_id = command.result["id"]
    if command.result["was_joined"] or drain_id <= state.highest_drain_id:
        return []
    return [replace(started, drain_id=drain_id, highest_drain_id=drain_id)]


def update_drain(state, command, drain_ids):
    _, verb, *options = command.arguments
    selects_all = not options or not options[0].isdigit()
    is_selected = state.drain_id is not None and (selects_all or int(options[0]) == state.drain_id)
    if command.is_definite:
        reported_ids = drain_ids & set(command.result["ids"] if command.result else ())
        if reported_ids != ({state.drain_id} - {UNSEEN_ID} if is_selected else set()):
            return []
    if not is_selected:
        return [state]
    if verb == "cancel":
        return [HostState(True, highest_drain_id=state.highest_drain_id)]
    if verb == "update":
        return [replace(state, max_in_flight=int(options[-1]))]
    return [replace(state, is_paused=verb == "pause")]


def model_host_command(command, host, drain_ids):
    """Return the transition function of `command`, or None if it does not concern `host`."""
    match command.arguments:
        case ["host", "cordon", name] if name == host:
            return lambda state: [replace(state, is_cordoned=True)]
        case ["host", "uncordon", *names] if host in names:
            return lambda state: [HostState(highest_drain_id=state.highest_drain_id)]
        case ["drain", name, *_] if name == host:
            return lambda state: start_drain(state, command, drain_ids)
        case ["drain", "pause" | "resume" | "update" | "cancel", *_]:
            return lambda state: update_drain(state, command, drain_ids)
    return None


def model_host_reading(reading, host):
    def is_expected(state):
        if reading.subject == "hosts":
            return state.is_cordoned == (host in reading.value["cordoned"])
        return reading.value == (state.drain_id and {
            "id": state.drain_id, "max_in_flight": state.max_in_flight,
            "is_paused": state.is_paused})
    return lambda state: [state] if is_expected(state) else []


def list_open_periods(history):
    """Return the start and end of each period with no restore and no recovery from one."""
    restores = sorted(history.list_restores(), key=lambda item: item.start)
    starts = [-math.inf] + [
        min((item.end for item in history.select(Listing)
             if item.start > restore.end and item.exit_status == 0), default=math.inf)
        for restore in restores]
    ends = [*(item.start for item in restores), math.inf]
    return [(start, end) for start, end in zip(starts, ends) if start < end]


def list_restored_states(drain_ids, readings):
    limits = {0, *(item.value["max_in_flight"] for item in readings
                   if item.subject == "drain" and item.value)}
    return [HostState(), HostState(True), *(
        HostState(True, drain_id, is_paused, limit) for drain_id in {UNSEEN_ID, *drain_ids}
        for is_paused in (False, True) for limit in limits)]


def find_period_violations(history, host, start, end):
    commands = [item if start < item.start and item.end < end
                else replace(item, exit_status=1, result=None) for item in history.select(Command)
                if item.start < end and (start < item.end or not item.is_definite)]
    readings = [item for item in history.select(Reading) if start < item.start and item.end < end]
    drain_ids = {item.value["id"] for item in readings if item.subject == "drain" and item.value
                 } | {item.result["id"] for item in commands
                      if item.arguments[:2] == ["drain", host] and item.result}
    operations = [Operation(item, model_host_reading(item, host)) for item in readings] + [
        Operation(item, apply, item.is_definite) for item in commands
        if (apply := model_host_command(item, host, drain_ids))]
    states = [HostState()] if start == -math.inf else list_restored_states(drain_ids, readings)
    operations.append(Operation(Reading("initial state", None, -math.inf, -math.inf),
                                lambda _: states))
    if evidence := find_contradiction(operations, None):
        yield "drain_not_linearizable", *evidence


def find_drain_violations(history):
    """P6 does not hold across a restore, which also reverts drains, but holds again after it."""
    for setup in history.select(Setup):
        for start, end in list_open_periods(history):
            yield from find_period_violations(history, setup.drained_host, start, end)


def model_vm_command(command):
    """The state of a VM is None before its creation, then its host, then DESTROYED."""
    def apply(state):
        is_present = state not in (None, DESTROYED)
        if command.exit_status == 2:
            # The VM is unknown, or is already on the destination of `migrate`.
            return [] if is_present and state != command.arguments[-1] else [state]
        if command.is_definite and command.exit_status:
            return [state]
        match command.arguments:
            case ["vm", "create", _, "--host", host, *_]:
                return [host] if state is None else []
            case ["migrate", _, "--to", host]:
                return [host] if is_present and state != REVIVED else []
            case ["vm", "destroy", _]:
                return [DESTROYED] if is_present else []
        is_at_rest = command.result and command.result["state"] in RESTING_STATES
        return [state] if not is_at_rest or is_location(
            state, command.result["host"], command.result["state"]) else []
    return apply


def model_restore(may_lack_record):
    """A backup can bring back the record of a destroyed VM, and an older one erase it again."""
    return lambda state: ([state] + [REVIVED] * (state == DESTROYED)
                          + [DESTROYED] * (state == REVIVED and may_lack_record))


def is_location(state, host, vm_state):
    return state == host or (state, vm_state) == (REVIVED, "lost")


def find_vm_violations(history):
    observations = group_by(history.select(Observation), lambda item: item.vm)
    commands = group_by(history.select(Command), lambda command: command.vm)
    for vm in {command.vm for command in history.select(Command)
               if command.arguments[:2] == ["vm", "create"]}:
        operations = [Operation(item, model_vm_command(item), item.is_definite)
                      for item in commands[vm] if item.is_definite or "show" not in item.arguments]
        operations += [
            Operation(item, lambda state, item=item: [state] * is_location(state, item.host,
                                                                           item.state))
            for item in observations[vm] if item.state in RESTING_STATES]
        creation_time = max(item.end for item in commands[vm] if "create" in item.arguments)
        operations += [
            Operation(item, model_restore(get_backup_time(history, item) < creation_time))
            for item in history.list_restores()]
        for final_state in history.select(FinalState):
            if all(item["name"] != vm for item in final_state.vms):
                operations.append(Operation(
                    Reading("final vms", None, math.inf, math.inf),
                    lambda state: [state] if state in (None, DESTROYED) else []))
        if evidence := find_contradiction(operations, None):
            yield "vm_not_linearizable", *evidence


def find_fence_violations(history):
    """A host is listed as fenced only while it is down, and from its fence until its restart."""
    readings = [item for item in history.select(Reading) if item.subject == "hosts"]
    kills = [fault for fault in history.select(Fault) if fault.kind in ("kill", "safe_reboot")]
    for reading in readings:
        for host in reading.value["fenced"]:
            if not any(kill.nodes == [host] and kill.start < reading.end
                       and reading.start < kill.end for kill in kills):
                yield "live_host_fenced", reading
    commands = history.select(Command)
    for fence in commands:
        if fence.arguments[:2] == ["host", "fence"] and fence.exit_status == 0:
            host = fence.arguments[2]
            if not any(kill.nodes == [host] and kill.start < fence.end and fence.start < kill.end
                       for kill in kills):
                yield "live_host_fenced", fence
            restart_time = min((item.start for item in commands if item.start >= fence.end
                                and item.arguments == ["cluster", "restart", host]), default=0)
            restart_time = min([restart_time, *(item.start for item in history.list_restores()
                                                if item.end > fence.start)])
            for reading in readings:
                if (fence.end < reading.start and reading.end < restart_time
                        and host not in reading.value["fenced"]):
                    yield "fence_without_effect", fence, reading


def find_command_violations(history):
    for find in (find_drain_violations, find_vm_violations, find_fence_violations):
        yield from find(history)
