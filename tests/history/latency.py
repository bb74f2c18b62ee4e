"""P5: the latency of the peer sends that no fault excuses."""

import bisect

from history import Call, Fault, Observation, Setup, format_client_node, group_by

LIMIT_SECONDS = 0.2
# Retransmission and reconnection timers may still be backed off this long after a repair.
RECOVERY_SECONDS = 1.0
SEND_OPS = ("notify", "write_grant", "read_grant", "close", "rebind", "unmap")


def get_possible_owners(observations, start, end):
    """Return the hosts that may have owned the VM in [start, end], or None if that is unknown.

    `observations` are ordered by start.
    """
    first = bisect.bisect_left(observations, start, key=lambda item: item.start) - 1
    while first > 0 and observations[first].end > start:
        first -= 1
    last = bisect.bisect_right(observations, end, key=lambda item: item.start)
    if first < 0 or last == len(observations):
        return None
    window = observations[first:last + 1]
    epochs = {item.epoch for item in window}
    # An attempt ends at an even epoch on its destination, or at the next one on its source.
    attempts = {epoch // 2 for epoch in epochs}
    if len(attempts) <= max(attempts) - min(attempts):
        return None
    return {item.host for item in window} | {
        item.destination for item in window if item.state in ("suspended", "lost")} | {
        window[-1].destination}


def is_excused(call, previous_start, faults, observations):
    """`previous_start` is when the client last called, and so last knew its VM's host."""
    active = [fault for fault in faults
              if fault.start < call.end and call.start < fault.end + RECOVERY_SECONDS]
    if any(fault.nodes == [format_client_node(call.client)] for fault in active):
        return True
    active = [fault for fault in active if not fault.is_client_fault]
    if len(active) != 1:
        return bool(active)
    fault = active[0]
    if fault.kind == "restore":
        return True
    if fault.kind == "directory_partition" or all(node.startswith("etcd") for node in fault.nodes):
        return False
    start = min(previous_start, fault.start)
    owners = [get_possible_owners(observations[vm], start, call.end) for vm in (call.vm, call.peer)]
    if None in owners:
        return True
    nodes = set(fault.nodes)
    if fault.kind == "link_partition":
        return nodes <= owners[0] | owners[1]
    return bool(nodes & (owners[0] | owners[1]))


def select_covered_sends(history):
    """Return the acknowledged sends to which P5 applies, slowest first."""
    spare_hosts = {host for setup in history.select(Setup)
                   for host in (setup.drained_host, *setup.probe_hosts)}
    faults = [fault for fault in history.select(Fault) if not spare_hosts.issuperset(fault.nodes)]
    observations = group_by(sorted(history.select(Observation), key=lambda item: item.start),
                            lambda item: item.vm)
    sends = [call
             for calls in group_by(history.select(Call), lambda call: call.client).values()
             for previous, call in zip(calls, calls[1:])
             if call.op in SEND_OPS and call.is_ok and call.peer
             and not is_excused(call, previous.start, faults, observations)]
    return sorted(sends, key=lambda call: call.start - call.end)


def select_late_sends(sends):
    return [call for call in sends if call.end - call.start > LIMIT_SECONDS]
