"""`vm list` never hangs, fails only during a fault, and omits no VM."""

import collections
import math

from history import Backup, Command, Creation, Fault, Listing, Observation, group_by

# A host may take this long to reconnect to etcd after a fault.
RECONNECTION_SECONDS = 5
# The directory opens 8 s after the hosts have begun a generation.
RECOVERY_SECONDS = 15
# For an etcd member with no fault.
MAX_MEMBER_LAG_SECONDS = 1


def get_backup_time(history, restore):
    """Return a time before which each write is in the backup of `restore`. Its member may lag."""
    backup = next(item for item in history.select(Backup) if item.name == restore.detail)
    backup_time = backup.start
    for fault in sorted(history.select(Fault), key=lambda item: -item.end):
        if (any(node.startswith("etcd") for node in fault.nodes)
                and backup_time < fault.end + RECONNECTION_SECONDS):
            backup_time = min(backup_time, fault.start)
    return backup_time - MAX_MEMBER_LAG_SECONDS


def get_record_erasure_times(history):
    """Return, for each lost VM, when the first restore began whose backup may lack its record."""
    backup_times = {item.start: get_backup_time(history, item) for item in history.list_restores()}
    erasure_times = collections.defaultdict(lambda: math.inf)
    for vm, items in group_by(history.select(Observation), lambda item: item.vm).items():
        if any(item.state == "lost" for item in items):
            listed_time = min((item.end for item in items if item.host), default=math.inf)
            erasure_times[vm] = min((start for start, backup_time in backup_times.items()
                                     if backup_time < listed_time), default=math.inf)
    return erasure_times


def find_listing_violations(history):
    listings = sorted(history.select(Listing), key=lambda item: item.start)
    faults = [fault for fault in history.select(Fault) if not fault.is_client_fault]
    for item in listings:
        if item.exit_status is None:
            yield "listing_hung", item
        elif item.exit_status and not any(
                fault.start < item.end and item.start < fault.end + (
                    RECOVERY_SECONDS if "recovering" in item.message else RECONNECTION_SECONDS)
                for fault in faults):
            yield "listing_failed", item
    # A restore may erase the record of a lost VM. find_loss_violations checks that loss.
    erasure_times = get_record_erasure_times(history)
    for omission in find_omissions([item for item in listings if item.exit_status == 0],
                                   history.select(Command), get_interrupted_creations(history)):
        if omission.end < erasure_times[omission.names[0]]:
            yield "vm_not_listed", omission


def get_interrupted_creations(history):
    """Return the end of each `vm create` during which a restore began, by VM.

    Its host may undo such a creation after a listing has shown it, which is a known issue.
    """
    creations = [*history.select(Creation), *(command for command in history.select(Command)
                                              if command.arguments[:2] == ["vm", "create"])]
    return {item.vm: item.end for item in creations
            if any(item.start < restore.start < item.end for restore in history.list_restores())}


def find_omissions(listings, commands, creation_times):
    """Yield each VM that a listing lacks, after an earlier one had it and before its destroy."""
    destroys = {command.vm: command for command in reversed(commands)
                if command.arguments[:2] == ["vm", "destroy"]}
    first_listings, omitted_names = {}, set()
    for item in listings:
        for name in first_listings.keys() - set(item.names) - omitted_names:
            if first_listings[name].end < item.start and (
                    name not in destroys or item.end < destroys[name].start):
                omitted_names.add(name)
                yield Listing([name], 0, item.start, item.end, item.message)
        for name in item.names:
            if not name.startswith("namesake") and item.start > creation_times.get(name, -math.inf):
                first_listings.setdefault(name, item)
