"""P1 and its converse. One client at a time calls take_pending for a VM."""

import bisect
import collections
import heapq
import math

from history import Call, Fault, group_by

CLOSE_OPS = ("close", "rebind")
# The ports of an unconfirmed reply are pending again after 5 s.
REDELIVERY_SECONDS = 6
# A killed client takes no notification that is sent in this last part of its interval.
UNAFFECTED_SECONDS = 4


def list_redeliveries(history):
    """Return, by VM, the interval in which the ports that each killed client took may return.

    Its last take may run as late as the end of another fault, which may also delay the return.
    """
    faults = history.select(Fault)
    redeliveries = collections.defaultdict(list)
    for kill in (fault for fault in faults if fault.kind == "client_kill"):
        end = max(fault.end for fault in faults if (fault is kill or not fault.is_client_fault)
                  and fault.start < kill.start + REDELIVERY_SECONDS) + REDELIVERY_SECONDS
        redeliveries[kill.detail].append(
            Call(0, kill.detail, {"op": "redelivery"}, {"ok": True}, kill.start, end))
    return redeliveries


def select_takes(takes, redeliveries):
    """Return those of `takes` that overlap none of `redeliveries`."""
    return [take for take in takes
            if not any(item.start < take.end and take.start < item.end for item in redeliveries)]


def find_notification_violations(history):
    calls = sorted(history.select(Call), key=lambda call: call.start)
    redeliveries = list_redeliveries(history)
    all_takes = group_by((call for call in calls if call.op == "take_pending" and call.is_ok),
                         lambda call: call.vm)
    takes = collections.defaultdict(list, {vm: select_takes(items, redeliveries[vm])
                                           for vm, items in all_takes.items()})
    causes, controls, reports = (collections.defaultdict(list) for _ in range(3))
    for call in calls:
        if call.op == "take_pending" and call.is_ok:
            for port in call.reply["ports"]:
                reports[call.vm, port].append(call)
        elif call.op == "notify" and call.target_port and call.error != "port_not_bound":
            causes[call.peer, call.target_port].append(call)
        elif call.op == "bind" and call.is_ok:
            causes[call.vm, call.reply["port"]].append(call)
        elif call.op == "rebind" and call.error != "closed_but_bind_refused":
            causes[call.vm, call.request["port"]].append(call)
        if call.op in ("mask", "unmask", *CLOSE_OPS):
            controls[call.vm, call.request["port"]].append(call)
    for key in sorted({*causes, *reports}):
        yield from find_lost_notifications(causes[key], controls[key], reports[key], takes[key[0]])
        for item in redeliveries[key[0]]:
            late_causes = [cause for cause in causes[key]
                           if item.end - UNAFFECTED_SECONDS < cause.start < item.end]
            if late_causes:
                others = [other for other in redeliveries[key[0]] if other is not item]
                yield from find_lost_notifications(late_causes, controls[key], reports[key],
                                                   select_takes(all_takes[key[0]], others))
        yield from find_spurious_notifications(
            sorted(causes[key] + redeliveries[key[0]], key=lambda call: call.start), reports[key])
        yield from find_masked_deliveries(controls[key], reports[key])


def count_started(calls, time):
    """Return how many of `calls`, which are ordered by start, started by `time`."""
    return bisect.bisect_right(calls, time, key=lambda call: call.start)


def find_deadline_take(cause, controls, takes):
    """Return the first take that ran wholly after `cause` while the port was unmasked.

    Return None if the port was closed, or the history ended, before there was one.
    """
    index = count_started(controls, cause.start)
    previous = controls[index - 1] if index else None
    while True:
        following = controls[index] if index < len(controls) else None
        if previous is None or previous.op != "mask":
            take_index = count_started(takes, max(cause.end, previous.end if previous else 0))
            if take_index == len(takes):
                return None
            if takes[take_index].end < (following.start if following else math.inf):
                return takes[take_index]
        if following is None or following.op in CLOSE_OPS:
            return None
        previous, index = following, index + 1


def find_lost_notifications(causes, controls, reports, takes):
    for cause in causes:
        deadline_take = find_deadline_take(cause, controls, takes) if cause.is_ok else None
        if deadline_take:
            index = bisect.bisect_left(reports, cause.start, key=lambda call: call.end)
            if index == len(reports) or reports[index].start > deadline_take.start:
                yield "lost_notification", cause, deadline_take


def find_spurious_notifications(causes, reports):
    """Match each report with a cause of its own that the previous report had not cleared."""
    end_times, index, previous_start = [], 0, 0
    for report in reports:
        while index < len(causes) and causes[index].start < report.end:
            heapq.heappush(end_times, causes[index].latest_effect_time)
            index += 1
        while end_times and end_times[0] < previous_start:
            heapq.heappop(end_times)
        if end_times:
            heapq.heappop(end_times)
        else:
            yield "spurious_notification", *causes[max(index - 1, 0):index], report
        previous_start = report.start


def find_masked_deliveries(controls, reports):
    for report in reports:
        index = count_started(controls, report.end)
        control = controls[index - 1] if index else None
        if control and control.op == "mask" and control.latest_effect_time < report.start:
            yield "masked_delivery", control, report
