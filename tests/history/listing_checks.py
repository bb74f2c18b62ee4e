"""`vm list` never hangs, fails only during a fault, and omits no VM."""

import math

from history import Command, Fault, Listing, Observation

# A host may take this long to reconnect to etcd after a fault.
RECONNECTION_SECONDS = 5
# The directory opens 8 s after the hosts have begun a generation.
RECOVERY_SECONDS = 15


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
    restore_time = min((item.start for item in history.list_restores()), default=math.inf)
    lost_names = {item.vm for item in history.select(Observation) if item.state == "lost"}
    for omission in find_omissions([item for item in listings if item.exit_status == 0],
                                   history.select(Command)):
        if omission.end < restore_time or omission.names[0] not in lost_names:
            yield "vm_not_listed", omission


def find_omissions(listings, commands):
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
            if not name.startswith("namesake"):
                first_listings.setdefault(name, item)
