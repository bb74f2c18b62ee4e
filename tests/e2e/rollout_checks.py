"""Checks the record of a rollout against each of its rules. Times are Unix seconds."""

import collections
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

Event = dict[str, Any]

BUSY_STATES = ("draining", "ready", "patching")
# A host may be silent for this long before the rollout counts it as unavailable.
DETECTION_SECONDS = 5
# From a host's claim in the directory until its maintenance command runs, without a fault.
COMMAND_START_SECONDS = 3
MAX_SEND_SECONDS = 0.2
# Retransmission and reconnection timers may still be backed off this long after a repair.
RECOVERY_SECONDS = 1


@dataclass
class Options:
    seed: int = 1
    host_count: int = 9
    vms_per_host: int = 4
    fill_ratio: float = 0.6
    pair_count: int = 4
    max_unavailable: int = 2
    soak_seconds: int = 2
    faults: tuple[str, ...] = ("pause", "isolate_host", "cut_off_from_etcd", "kill_member",
                               "restart_etcd", "kill_command", "pause_rollout")
    fault_count: int = 1000
    max_fault_seconds: int = 8
    timeout_seconds: int = 300
    # If set, every second host starts with this daemon.
    released_program: str = ""


class Record:
    def __init__(self, events: list[Event], options: Options) -> None:
        self.events, self.options = events, options
        self.patches = sorted(self.select("patch"), key=lambda patch: patch["start"])
        self.cordoned_hosts = {event["host"] for event in self.select("cordon")}
        self.statuses = [event for event in self.select_commands("rollout status", "rollout start")
                         if event["result"]]
        self.lost_vms = {vm["name"]: vm["host"] for final in self.select("final")
                         for vm in final["vms"] if vm["state"] == "lost"}

    def select(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def select_commands(self, *arguments: str) -> list[Event]:
        return [event for event in self.select("command") if event["arguments"] in arguments]

    def select_faults(self, *actions: str) -> list[Event]:
        return [fault for fault in self.select("fault") if fault["action"] in actions]

    def list_vm_listings(self) -> list[list[Event]]:
        """Return them in order. One client makes them, so they do not overlap."""
        return [listing["result"] for listing in self.select_commands("vm list")
                if listing["status"] == 0] + [final["vms"] for final in self.select("final")]


def check_run(record: Record) -> Iterator[str]:
    for event in record.select("exception"):
        yield event["message"]


def check_patches(record: Record) -> Iterator[str]:
    for host, count in collections.Counter(patch["host"] for patch in record.patches).items():
        # A command that ended with its daemon fails its host, and `resume` tries that again.
        failure_count = len({entry["end_unix_ms"] for status in record.statuses
                             for entry in status["result"]["hosts"]
                             if (entry["name"], entry["state"]) == (host, "failed")
                             and "did not" in entry["detail"]})
        if count > 1 + failure_count:
            yield f"{host} was patched {count} times"
    for patch in record.patches:
        if patch["vm_count"]:
            yield f"a host was rebooted with VMs: {patch}"


def check_statuses(record: Record) -> Iterator[str]:
    for status in record.statuses:
        rebooted_hosts = {patch["host"] for patch in record.patches if patch["end"] < status["end"]}
        states = {entry["name"]: entry["state"] for entry in status["result"]["hosts"]}
        for host, state in states.items():
            if state == "patched" and host not in rebooted_hosts:
                yield f"{host} reads as patched at {status['end']}, before its reboot"
        if status["arguments"] != "rollout start" or status["status"] < 0:
            continue
        is_success = (set(states.values()) == {"patched"} and not status["result"]["lost_vms"]
                      and status["result"]["state"] == "completed")
        if is_success != (status["status"] == 0):
            yield f"`rollout start` exited with {status['status']} for {status['result']}"


def check_budget(record: Record) -> Iterator[str]:
    budget = record.options.max_unavailable
    for patch in record.patches:
        hosts = {other["host"] for other in record.patches
                 if other["start"] <= patch["start"] < other["end"]}
        if len(hosts) > budget:
            yield f"{sorted(hosts)} are being patched at {patch['start']}"
    checked_starts = set()
    for status in record.statuses:
        entries = [entry for entry in status["result"]["hosts"] if entry["state"] in BUSY_STATES]
        busy_hosts = {entry["name"] for entry in entries}
        if len(busy_hosts) > budget:
            yield f"{sorted(busy_hosts)} are out of service at {status['end']}"
        start = max((entry["draining_unix_ms"] or 0 for entry in entries), default=0) / 1000
        if start in checked_starts:
            continue
        checked_starts.add(start)
        down_hosts = {fault["host"] for fault in record.select_faults(
                          "kill", "crash_machine", "pause", "isolate_host")
                      if fault["start"] + DETECTION_SECONDS < start < fault["end"]}
        if down_hosts and len(busy_hosts | down_hosts) > budget:
            yield f"{sorted(busy_hosts)} are taken at {start} while {sorted(down_hosts)} are down"


def check_soak(record: Record) -> Iterator[str]:
    for canary, patch in zip(record.patches[:1], record.patches[1:]):
        if patch["start"] < canary["end"] + record.options.soak_seconds:
            yield f"{patch} starts before the soak of {canary} has ended"


def check_pauses(record: Record) -> Iterator[str]:
    for pause in record.select_commands("rollout pause"):
        if pause["status"] != 0:
            continue
        end = min((resume["start"] for resume in record.select_commands("rollout resume")
                   if resume["start"] > pause["start"]), default=math.inf)
        starts = {(entry["name"], entry["draining_unix_ms"] / 1000) for status in record.statuses
                  for entry in status["result"]["hosts"] if entry["draining_unix_ms"]}
        if not record.options.released_program:
            starts |= {(patch["host"], patch["start"] - COMMAND_START_SECONDS)
                       for patch in record.patches if patch["start"] < end}
        for host, start in starts:
            if pause["end"] < start < end:
                yield f"work on {host} starts at {start}, while the rollout is paused"


def check_cordons(record: Record) -> Iterator[str]:
    for listing in record.select_commands("host list"):
        for host in listing["result"] or ():
            if host["name"] in record.cordoned_hosts and host["cordoned"] is False and (
                    not host["error"]):
                yield f"{host['name']} has lost the operator's cordon at {listing['end']}"
    failed_hosts = {entry["name"] for status in record.statuses[-1:]
                    for entry in status["result"]["hosts"] if entry["state"] == "failed"}
    for final in record.select("final"):
        hosts = {host["name"] for host in final["hosts"] if host["cordoned"]}
        if hosts - failed_hosts != record.cordoned_hosts - failed_hosts:
            yield f"{sorted(hosts)} are cordoned at the end"


def check_vms(record: Record) -> Iterator[str]:
    kills = record.select_faults("kill", "crash_machine")
    for name, host in record.lost_vms.items():
        if host not in {kill["host"] for kill in kills}:
            yield f"VM {name} is lost with {host}, which no fault has killed"
    intact_names = {audit["name"] for audit in record.select("audit") if audit["is_intact"]}
    for vm in record.select("vm"):
        if vm["name"] not in intact_names and vm["name"] not in record.lost_vms:
            yield f"VM {vm['name']} is missing or has other contents"
    for event in record.select("unexpected_reply"):
        if event["reply"]["ok"] or not record.lost_vms.keys() & event["vms"]:
            yield f"a guest's call returned {event}"
    for status in record.statuses:
        for vm in status["result"]["lost_vms"]:
            if vm["name"] in intact_names:
                yield f"the rollout reports {vm} as lost, and it runs"


def check_reported_losses(record: Record) -> Iterator[str]:
    for status in record.statuses:
        if status["result"]["state"] != "completed":
            continue
        names = {vm["name"] for listing in record.select_commands("vm list")
                 if listing["end"] < status["result"]["end_unix_ms"] / 1000
                 for vm in listing["result"] or () if vm["state"] == "lost"}
        if names := names - {vm["name"] for vm in status["result"]["lost_vms"]}:
            yield f"the completed rollout omits the lost VMs {sorted(names)}"


def check_anti_affinity(record: Record) -> Iterator[str]:
    groups = {vm["name"]: vm["group"] for vm in record.select("vm") if vm["group"]}
    for vms in record.list_vm_listings():
        counts = collections.Counter((vm["host"], groups[vm["name"]]) for vm in vms
                                     if vm["name"] in groups and vm["state"] == "running")
        for (host, group), count in counts.items():
            if count > 1:
                yield f"{host} holds {count} VMs of anti-affinity group {group}"


def check_single_owners(record: Record) -> Iterator[str]:
    """P4: an epoch has one owner and never decreases, and no host keeps a further copy."""
    owners: dict[str, tuple[int, str]] = {}
    for vms in record.list_vm_listings():
        for vm in vms:
            if vm["state"] != "running":
                continue
            epoch, host = owners.get(vm["name"], (0, vm["host"]))
            if vm["epoch"] < epoch or (vm["epoch"] == epoch and vm["host"] != host):
                yield f"{vm} is listed after epoch {epoch} on {host}"
            owners[vm["name"]] = vm["epoch"], vm["host"]
    for final in record.select("final"):
        counts = collections.Counter(vm["host"] for vm in final["vms"] if vm["state"] == "running")
        for host, count in final["vm_counts"].items():
            if count != counts[host]:
                yield f"{host} runs {count} VMs at the end, and `vm list` has {counts[host]}"


def check_reported_moves(record: Record) -> Iterator[str]:
    """The report has each move that a listing showed. A dead host or a restore can lose one."""
    if record.select_faults("kill", "crash_machine", "restore_etcd"):
        return
    paths = collections.defaultdict(list)
    for vms in record.list_vm_listings():
        for vm in vms:
            paths[vm["name"]].append(vm["host"])
    for report in record.select_commands("rollout report")[-1:]:
        counts = {vm["name"]: vm["moves"] for vm in report["result"]["vms"]}
        for name, hosts in paths.items():
            if (count := len(list(itertools.groupby(hosts))) - 1) > counts.get(name, 0):
                yield f"VM {name} moved {count} times, and the report has {counts.get(name, 0)}"


def list_possible_owners(record: Record, names: list[str], start: float, end: float) -> set[str]:
    listings = [listing for listing in record.select_commands("vm list") if listing["status"] == 0]
    first = max((item["start"] for item in listings if item["end"] < start), default=0)
    last = min((item["start"] for item in listings if item["start"] > end), default=math.inf)
    return {vm.get(field) for listing in listings if first <= listing["start"] <= last
            for vm in listing["result"] if vm["name"] in names
            for field in ("host", "source", "destination")}


def list_late_sends(record: Record) -> list[Event]:
    """P5: return the late sends that no fault excuses. A patch is no fault."""
    def is_excused(send: Event) -> bool:
        faults = [fault for fault in record.select("fault") if fault["action"] != "kill_command"
                  and fault["start"] < send["end"]
                  and send["start"] < fault["end"] + RECOVERY_SECONDS]
        return len(faults) > 1 or any(
            fault["action"] == "restore_etcd" or
            fault["action"] != "cut_off_from_etcd" and fault.get("host", "") in
            list_possible_owners(record, send["vms"], fault["start"], send["end"])
            for fault in faults)

    return [send for send in record.select("late_send") if not is_excused(send)]


CHECKS = (check_run, check_patches, check_statuses, check_budget, check_soak, check_pauses,
          check_cordons, check_vms, check_reported_losses, check_anti_affinity, check_single_owners,
          check_reported_moves)


def find_violations(record: Record) -> list[str]:
    """Return the first violation of each check."""
    return [f"{check.__name__}: {message}" for check in CHECKS
            if (message := next(check(record), None))]
