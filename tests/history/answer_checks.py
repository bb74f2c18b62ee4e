"""Hosts and VMs behave as the definite answers about cordons, reboots and drains have said."""

import math
from dataclasses import replace
from itertools import takewhile

from history import Command, Fault, Listing, Migration, Observation, group_by


def list_host_commands(history):
    """Return the commands, with a drain of several hosts as one drain of each."""
    commands = []
    for command in history.select(Command):
        verb, *rest = command.arguments
        hosts = list(takewhile(lambda argument: not argument.startswith("--"), rest))
        if verb == "drain" and get_cordon_change(command):
            commands += [replace(command, arguments=[verb, host, *rest[len(hosts):]])
                         for host in hosts]
        elif command.arguments[:2] == ["host", "uncordon"]:
            commands += [replace(command, arguments=[verb, "uncordon", host]) for host in hosts[1:]]
        else:
            commands.append(command)
    return commands


def get_cordon_change(command):
    """Return the host and whether `command` cordons it, or None for another command."""
    match command.arguments:
        case ["host", "cordon" | "uncordon" as verb, host]:
            return host, verb == "cordon"
        case ["drain", host, *_] if host not in ("pause", "resume", "update", "cancel"):
            return host, True
    return None


def is_emptiness_answer(command):
    match command.arguments:
        case ["host", "list", _]:
            return bool(command.result) and command.result[0]["safe_to_reboot"]
        case ["drain", _, *options] if get_cordon_change(command):
            return command.exit_status == 0 and "--detach" not in options
    return False


def get_expiry_time(history, answer, host, is_cordoned):
    """Return the first time at which something may have reversed the cordon that `answer` gave."""
    return min([
        *(command.start for command in list_host_commands(history)
          if get_cordon_change(command) == (host, not is_cordoned)
          and (command.end > answer.start or command.exit_status == 1 and not command.result)),
        *(fault.start for fault in history.select(Fault) if fault.end > answer.start
          and (fault.detail, fault.nodes) == ("SIGTERM", [host])),
        *(restore.start for restore in history.list_restores() if restore.end > answer.start
          and may_revert_cordon(history, restore, host))],
        default=math.inf)


def may_revert_cordon(history, restore, host):
    """A host restores its own cordon, unless it ends before it has done so."""
    recovery_end = min((item.end for item in history.select(Listing)
                        if item.start > restore.end and item.exit_status == 0), default=math.inf)
    return any(fault.kind in ("kill", "safe_reboot") and fault.nodes == [host]
               and fault.start < recovery_end and restore.start < fault.end
               for fault in history.select(Fault))


def select_events(events, start, end):
    return [event for event in events if start < event.start and event.end < end]


def find_cordon_violations(history):
    migrations = history.select(Migration)
    residents = group_by((item for item in history.select(Observation) if item.state == "running"),
                         lambda item: item.host)
    for answer in list_host_commands(history):
        if is_emptiness_answer(answer):
            host = answer.arguments[2 if answer.arguments[0] == "host" else 1]
            expiry_time = get_expiry_time(history, answer, host, True)
            for item in select_events(residents[host], answer.end, expiry_time)[:1]:
                yield "vm_on_safe_host", answer, item
        if answer.exit_status or not get_cordon_change(answer):
            continue
        host, is_cordoned = get_cordon_change(answer)
        for item in select_events(migrations, answer.end,
                                  get_expiry_time(history, answer, host, is_cordoned)):
            if is_cordoned and item.exit_status == 0 and item.result["host"] == host:
                yield "admitted_while_cordoned", answer, item
            elif not is_cordoned and item.destination == host and (
                    "cordoned" in (item.result.get("reason") or "")):
                yield "refused_while_uncordoned", answer, item


def find_drain_result_violations(history):
    """Check each waiting `drain`. The `drain --detach` that it has joined dates its start."""
    observations = history.select(Observation)
    reports = {item.vm: item for item in sorted(observations, key=lambda item: -item.end)
               if item.state == "lost"}
    drains = [command for command in list_host_commands(history)
              if command.arguments[0] == "drain" and get_cordon_change(command) and command.result]
    for drain in drains:
        # A restored directory gives out an id again, so the latest command with it counts.
        start_time = max((item.end for item in drains
                          if "--detach" in item.arguments and item.end <= drain.start
                          and item.arguments[1] == drain.arguments[1]
                          and item.result["id"] == drain.result["id"]), default=math.inf)
        if "--detach" in drain.arguments:
            continue
        reported_names = {vm["name"] for vm in drain.result["lost_vms"]}
        if reported_names - reports.keys() or (reported_names and drain.exit_status == 0):
            yield "wrong_drain_losses", drain
        host = drain.arguments[1]
        # Each of these shows that the drain had not ended.
        held = [item for item in select_events(observations, start_time, drain.end)
                if item.host == host and item.state in ("running", "migrating")]
        held_names = {item.vm for item in held}
        last_held_time = max((item.start for item in held), default=0)
        for name in held_names & reports.keys() - reported_names:
            if reports[name].end < (get_expiry_time(history, drain, host, True)
                                    if reports[name].host == host else last_held_time):
                yield "drain_hides_loss", drain, reports[name]
        total_count = sum(drain.result["progress"].get(f"{kind}_vm_count", 0)
                          for kind in ("moved", "remaining", "lost"))
        if len(held_names) > total_count:
            yield "drain_total_too_low", drain


def find_answer_violations(history):
    yield from find_cordon_violations(history)
    yield from find_drain_result_violations(history)
