"""Checks a history against each safety promise. docs/testing.md lists them."""

import bisect
import math
from dataclasses import dataclass

from answer_checks import find_answer_violations
from command_checks import find_command_violations
from console_checks import find_console_violations
from history import (Call, Command, Failure, Fault, FinalState, Migration, Observation,
                     format_client_node, group_by)
from listing_checks import (find_listing_violations, get_interrupted_creations,
                            get_record_erasure_times)
from notification_checks import find_notification_violations

PEER_LOSS_ERRORS = ("outcome_unknown", "remote_gone")
WRITE_OPS = ("write_grant", "write_memory")


@dataclass
class Violation:
    check: str
    evidence: list


def find_violations(history):
    return [Violation(check, evidence)
            for find in (find_reply_violations, find_notification_violations,
                         find_memory_violations, find_ownership_violations,
                         find_migration_violations, find_loss_violations, find_command_violations,
                         find_answer_violations, find_console_violations, find_listing_violations,
                         find_final_state_violations)
            for check, *evidence in find(history)]


def get_loss_reports(history):
    """Return the first `lost` observation of each VM."""
    observations = sorted(history.select(Observation), key=lambda item: -item.end)
    return {item.vm: item for item in observations if item.state == "lost"}


def may_show_claim(history, restore, item):
    """Return whether the restored members may have answered `item` after its host's claim."""
    return item.end > restore.restart_time and not any(
        fault.kind == "kill" and fault.nodes == [item.host]
        and fault.exit_time < restore.restart_time and item.end < fault.end
        for fault in history.select(Fault))


def get_erasure_time(history, observations):
    """Return when the first restore had erased etcd after which no host claimed the observed VM."""
    live_observations = [item for item in observations if item.state != "lost"]
    for restore in sorted(history.list_restores(), key=lambda item: item.start):
        erasure_time = restore.start if math.isinf(restore.exit_time) else restore.exit_time
        # The old members answer until they are erased.
        if not any(item.start >= erasure_time
                   or (item.start >= restore.start and may_show_claim(history, restore, item))
                   for item in live_observations):
            return erasure_time
    return math.inf


def get_kills(history, report, kind):
    """Return the faults of `kind` on the hosts of the lost VM in `report`, up to that report."""
    return [fault for fault in history.select(Fault)
            if fault.kind == kind and fault.start < report.end
            and fault.nodes[0] in (report.host, report.destination)]


def get_last_successes(history):
    """Return each VM's successful call that started last."""
    calls = sorted(history.select(Call), key=lambda call: call.start)
    return {call.vm: call for call in calls if call.is_ok}


def is_peer_loss_reply(call):
    if call.op == "get_port":
        return call.reply.get("state") == "unbound"
    if call.op == "revoke":
        return call.is_ok
    return call.error in PEER_LOSS_ERRORS or (call.op, call.error) == ("notify", "port_not_bound")


def find_reply_violations(history):
    """Compare each reply with the one that exactly-once execution of its script gives."""
    last_successes = get_last_successes(history)
    loss_times = {vm: last_successes[vm].start if vm in last_successes else 0
                  for vm in get_loss_reports(history)}
    killed_nodes = {fault.nodes[0] for fault in history.select(Fault)
                    if fault.kind == "client_kill"}
    erasure_times = get_record_erasure_times(history)
    for call in history.select(Call):
        if call.error == "client_killed" and format_client_node(call.client) in killed_nodes:
            continue
        if call.reply is None:
            yield "unanswered_call", call
        elif call.error == "vm_lost" or (call.error == "vm_destroyed"
                                         and call.end > erasure_times[call.vm]):
            if call.end < loss_times.get(call.vm, math.inf):
                yield "false_vm_lost", call
        elif not call.is_expected and not (
                call.end > loss_times.get(call.peer, math.inf) and is_peer_loss_reply(call)
                or call.error == "unknown_vm" and call.end > max(
                    loss_times.get(call.request.get("remote"), math.inf),
                    erasure_times[call.request.get("remote")])):
            yield "unexpected_reply", call


def find_memory_violations(history):
    """Check that each cell is a linearizable register. Each write has a unique value."""
    calls = [call for call in history.select(Call) if call.cell]
    for cell_calls in group_by(calls, lambda call: call.cell).values():
        cell_calls.sort(key=lambda call: call.start)
        writes = [call for call in cell_calls if call.op in WRITE_OPS]
        indices = {write.request["hex"]: index for index, write in enumerate(writes)}
        reads = [call for call in cell_calls if call.op not in WRITE_OPS and call.is_ok]
        # A finished call proves that the cell holds the write of this index or a later one.
        proofs = sorted(
            ((indices.get(call.reply.get("hex", call.request.get("hex")), -1), call)
             for call in writes + reads if call.is_ok), key=lambda proof: proof[1].end)
        end_times = [call.end for _, call in proofs]
        for index in range(1, len(proofs)):
            proofs[index] = max(proofs[index - 1:index + 1], key=lambda proof: proof[0])
        for read in reads:
            index = indices.get(read.reply["hex"])
            proof_count = bisect.bisect_left(end_times, read.start)
            if index is None or writes[index].start > read.end:
                yield "unwritten_value", read
            elif proof_count and index < proofs[proof_count - 1][0]:
                yield "stale_read", proofs[proof_count - 1][1], read


def find_ownership_violations(history):
    refusals = [Observation(item.vm, item.result["host"], item.result["epoch"], "not moved",
                            item.start, item.end)
                for item in history.select(Migration)
                if item.exit_status and item.result.get("host")]
    for observations in group_by(history.select(Observation) + refusals,
                                 lambda item: item.vm).values():
        erasure_time = get_erasure_time(history, [item for item in observations
                                                  if item.state != "not moved"])
        # The record of a dead VM stays as the backup has it.
        observations = [item for item in observations
                        if item.end < erasure_time or item.state not in ("lost", "not moved")]
        owners = {}
        for item in observations:
            if owners.setdefault(item.epoch, item).host != item.host:
                yield "two_owners", owners[item.epoch], item
        finished = sorted(observations, key=lambda item: -item.end)
        highest = None
        for item in sorted(observations, key=lambda item: item.start):
            while finished[-1].end < item.start:
                candidate = finished.pop()
                if highest is None or candidate.epoch > highest.epoch:
                    highest = candidate
            if highest and item.epoch < highest.epoch:
                yield "epoch_decreased", highest, item


def find_migration_violations(history):
    owners = {(item.vm, item.epoch): item for item in history.select(Observation)
              if item.state == "running"}
    erasure_times = get_record_erasure_times(history)
    for migration in history.select(Migration):
        has_moved = migration.result.get("moved", False)
        attempt = migration.result.get("attempt") or {}
        owner = owners.get((migration.vm, attempt.get("destination_epoch")))
        if migration.exit_status == 2 and migration.end > erasure_times[migration.vm]:
            continue
        if migration.exit_status != (0 if has_moved else 1):
            yield "wrong_exit_status", migration
        elif has_moved and migration.destination not in (None, migration.result["host"]):
            yield "wrong_destination", migration
        elif owner and attempt["outcome"] in ("aborted", "reclaimed"):
            yield "aborted_attempt_ran", migration, owner


def may_hold_vm(history, host, report):
    """Return whether the VM of `report` may have reached `host` since it was last seen alive."""
    last = max((item for item in history.select(Observation) if item.vm == report.vm
                and item.state != "lost" and item.end < report.start),
               key=lambda item: item.start, default=None)
    if last is None:
        return True
    # None stands for any host.
    moves = {item.destination for item in history.select(Migration) if item.vm == report.vm
             and item.start < report.end and (item.end > last.start or not item.result)}
    hosts = {last.host, last.destination or last.host, *moves}
    is_drained = any(
        item.arguments[0] == "drain" and hosts & set(item.arguments) and item.start < report.end
        for item in history.select(Command)) or any(
        fault.detail == "SIGTERM" and fault.nodes[0] in hosts and fault.start < report.end
        for fault in history.select(Fault))
    return is_drained or bool(hosts & {host, None})


def is_destroyed_or_killed(history, report, alive_time):
    """A backup's record does not name the host that last ran the VM, nor show its destroy."""
    return any(fault.kind == "kill" and not fault.nodes[0].startswith("etcd")
               and alive_time < fault.end and fault.start < report.end
               and may_hold_vm(history, fault.nodes[0], report)
               for fault in history.select(Fault)) or any(
        command.arguments == ["vm", "destroy", report.vm] and command.start < report.end
        for command in history.select(Command))


def find_loss_violations(history):
    reports = get_loss_reports(history)
    last_successes = get_last_successes(history)
    observations = group_by(history.select(Observation), lambda item: item.vm)
    for vm, report in reports.items():
        last_success = [last_successes[vm]] if vm in last_successes else []
        alive_time = last_success[0].start if last_success else 0
        kills = get_kills(history, report, "kill")
        reboots = get_kills(history, report, "safe_reboot")
        owner_kills = [kill for kill in kills if kill.nodes[0] == report.host]
        # An attempt can name a destination that was rebooted while the owner still had the VM.
        early_reboots = [reboot for reboot in reboots
                         if any(reboot.start < kill.exit_time for kill in owner_kills)]
        is_every_host_killed = bool(owner_kills) and (
            report.destination in {None, *(fault.nodes[0] for fault in kills + early_reboots)})
        # A native guest makes no calls. A fence precedes the end of its kill.
        listed_time = max((item.start for item in observations[vm]
                           if item.state == "running" and item.end < report.start), default=0)
        is_every_host_killed &= any(fault.end > listed_time for fault in kills + early_reboots)
        if alive_time > report.end:
            yield "resurrected", report, *last_success
        elif report.end > get_erasure_time(history, observations[vm]):
            if not is_destroyed_or_killed(history, report, max(alive_time, listed_time)):
                yield "unexplained_loss", report, *last_success
        elif not is_every_host_killed or all(kill.exit_time < alive_time for kill in kills):
            reboots = [reboot for reboot in reboots if reboot.exit_time > alive_time]
            check = "lost_by_safe_reboot" if reboots else "unexplained_loss"
            yield check, report, *last_success, *reboots
    for item in history.select(Observation):
        if item.vm in reports and item.state != "lost" and item.start > reports[item.vm].end:
            yield "resurrected", reports[item.vm], item


def find_final_state_violations(history):
    for failure in history.select(Failure):
        yield "failure", failure
    if not history.select(FinalState):
        yield ("no_final_state",)
    creation_times = get_interrupted_creations(history)
    # find_command_violations checks the VMs that operators destroy.
    observed_names = {item.vm for item in history.select(Observation)
                      if item.start > creation_times.get(item.vm, -math.inf)} - {
        command.vm for command in history.select(Command)} - {
        vm for vm, time in get_record_erasure_times(history).items() if time < math.inf}
    for state in history.select(FinalState):
        if not is_settled(state):
            yield "unsettled_final_state", state
        if observed_names - {vm["name"] for vm in state.vms}:
            yield "missing_vm", state


def is_settled(state):
    """Return whether each VM runs or is lost, and each host holds exactly its running VMs."""
    running = group_by((vm for vm in state.vms if vm["state"] != "lost"), lambda vm: vm["host"])
    return all(vm["state"] in ("running", "exited", "lost") for vm in state.vms) and all(
        host["state"] == "ready" and host["vm_count"] == len(running[host["name"]])
        and host["reserved_bytes"] == sum(vm["memory_bytes"] for vm in running[host["name"]])
        for host in state.hosts)
