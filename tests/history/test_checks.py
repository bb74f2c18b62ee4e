"""Each check fires on a planted bad history, and not on the nearest good one."""

import pytest

from checks import find_violations
from history import (Call, Command, Failure, Fault, FinalState, History, Listing, Migration,
                     Observation)
from latency import select_covered_sends, select_late_sends

OK = {"ok": True}
HOST = {"name": "h1", "state": "ready", "vm_count": 1, "reserved_bytes": 4096}
VMS = [{"name": "a", "host": "h1", "state": "running", "memory_bytes": 4096},
       {"name": "b", "host": "h2", "state": "lost", "memory_bytes": 4096}]


def make_call(op, start, end=None, reply=OK, vm="a", request=(), **fields):
    return Call(1, vm, {"op": op, **dict(request)}, reply, start, end or start + 0.1, **fields)


def make_error(code):
    return {"ok": False, "error": code}


def make_notify(start, end=None, reply=OK):
    return make_call("notify", start, end, reply, "b", {"port": 9}, peer="a", target_port=1)


def make_take(start, *ports, end=None):
    return make_call("take_pending", start, end, {**OK, "ports": list(ports)})


def make_control(op, start):
    return make_call(op, start, request={"port": 1})


def make_write(start, value, end=None):
    return make_call("write_grant", start, end, request={"hex": value}, cell="c")


def make_read(start, value):
    return make_call("read_memory", start, reply={**OK, "hex": value}, cell="c")


def make_observation(start, host, epoch, state="running", vm="b", destination=None):
    return Observation(vm, host, epoch, state, start, start + 0.1, destination)


def make_fault(kind, start, *nodes):
    return Fault(kind, list(nodes), start, start + 1, start + 0.1)


def make_migration(exit_status, **result):
    return Migration("b", "h2", exit_status, result, 1, 2)


def make_peer_call(start, reply, op="notify"):
    return make_call(op, start, reply=reply, request={"port": 1}, peer="b")


def make_listing(start, *names, exit_status=0):
    return Listing(list(names), exit_status, start, start + 0.1)


def find_checks(events):
    return [violation.check for violation in find_violations(History(events))]


ALIVE = make_call("get_port", 3, vm="b")
LOST = make_observation(8, "h2", 2, "lost")
LOSS = [ALIVE, make_fault("kill", 5, "h2"), LOST]
LOST_MID_ATTEMPT = make_observation(8, "h2", 2, "lost", destination="h1")
ABORTED = {"outcome": "aborted", "destination_epoch": 2}
WRITES = [make_write(1, "01"), make_write(2, "02", end=5)]
KILLED_TAKE = make_call("take_pending", 1, 2, make_error("client_killed"))
CLIENT_KILL = [Fault("client_kill", ["client1"], 1, 2, detail="a"), KILLED_TAKE]

GOOD_HISTORIES = {
    "redelivered": [*CLIENT_KILL, make_notify(1.5), make_take(3), make_take(7, 1), make_take(9)],
    "repeated_after_kill": [make_notify(0.1), make_take(0.5, 1), *CLIENT_KILL, make_take(3, 1)],
    "listing_during_fault": [make_fault("pause", 1, "etcd0"), make_listing(1, exit_status=1)],
    "listing_after_destroy": [make_listing(1, "c"), Command(["vm", "destroy", "c"], 0, None, 2, 3),
                              make_listing(2.5)],
    "coalesced": [make_notify(1), make_notify(2), make_take(3, 1), make_take(4)],
    "taken_before_ack": [make_notify(1, 3), make_take(2, 1), make_take(4)],
    "taken_after_overlap": [make_notify(1, 3), make_take(2), make_take(4, 1)],
    "closed_by_receiver": [make_notify(1), make_control("close", 2), make_take(3)],
    "masked": [make_control("mask", 1), make_notify(2), make_take(3), make_control("unmask", 4),
               make_take(5, 1)],
    "raised_by_bind": [make_call("bind", 1, reply={**OK, "port": 1}), make_take(2, 1)],
    "read_during_write": [*WRITES, make_read(3, "01"), make_read(4, "02")],
    "peer_lost": [*LOSS, make_peer_call(6, make_error("outcome_unknown")),
                  make_call("get_port", 6, reply=make_error("vm_lost"), vm="b")],
    "destination_rebooted_first": [make_fault("safe_reboot", 1, "h1"), *LOSS[:2], LOST_MID_ATTEMPT],
    "aborted": [make_migration(1, moved=False, attempt=ABORTED), make_observation(3, "h1", 3)],
    "overlapping_observations": [make_observation(1, "h2", 2), make_observation(1.05, "h1", 1)],
}

BAD_HISTORIES = [
    ("lost_notification", [*CLIENT_KILL, make_notify(5), make_take(6), make_notify(7),
                           make_take(9, 1)]),
    ("lost_notification", [*CLIENT_KILL, make_notify(1.5), make_take(3), make_take(9)]),
    ("lost_notification", [Fault("client_pause", ["client1"], 1, 2, detail="a"), make_notify(1.5),
                           make_take(3), make_take(4, 1)]),
    ("spurious_notification", [*CLIENT_KILL, make_take(3, 1), make_take(4, 1)]),
    ("unexpected_reply", [KILLED_TAKE]),
    ("listing_hung", [make_fault("pause", 1, "etcd0"), make_listing(1, exit_status=None)]),
    ("listing_failed", [make_listing(1, exit_status=1)]),
    ("vm_not_listed", [make_listing(1, "a", "b"), make_listing(2, "a"), make_listing(3, "a", "b")]),
    ("lost_notification", [make_notify(1), make_take(2)]),
    ("lost_notification", [make_notify(1), make_take(2, 1), make_notify(3), make_take(4)]),
    ("lost_notification", [make_notify(1), make_take(2), make_notify(3), make_take(4, 1)]),
    ("lost_notification", [make_control("mask", 1), make_notify(2), make_take(3),
                           make_control("unmask", 4), make_take(5)]),
    ("lost_notification", [make_call("bind", 1, reply={**OK, "port": 1}), make_take(2)]),
    ("spurious_notification", [make_take(1, 1)]),
    ("spurious_notification", [make_notify(1, 4), make_take(2, 1), make_take(3, 1)]),
    ("spurious_notification", [make_notify(1), make_notify(2), make_take(3, 1), make_take(4, 1)]),
    ("masked_delivery", [make_control("mask", 1), make_notify(2), make_take(3, 1)]),
    ("stale_read", [*WRITES, make_read(6, "01")]),
    ("stale_read", [*WRITES, make_read(3, "02"), make_read(4, "01")]),
    ("unwritten_value", [*WRITES, make_read(3, "00")]),
    ("unwritten_value", [*WRITES, make_read(1.5, "02")]),
    ("unexpected_reply", [make_call("get_port", 1, reply={**OK, "bind_count": 2},
                                    expected=[{"bind_count": 1}])]),
    ("unexpected_reply", [make_peer_call(1, make_error("outcome_unknown"))]),
    ("unexpected_reply", [*LOSS, make_peer_call(1, make_error("remote_gone"))]),
    ("unexpected_reply", [*LOSS, make_peer_call(9, make_error("invalid_port"), "close")]),
    ("unanswered_call", [make_call("notify", 1, reply=None)]),
    ("false_vm_lost", [make_call("get_port", 1, reply=make_error("vm_lost"))]),
    ("false_vm_lost", [*LOSS, make_call("get_port", 1, reply=make_error("vm_lost"), vm="b")]),
    ("two_owners", [make_observation(1, "h1", 2), make_observation(2, "h2", 2)]),
    ("epoch_decreased", [make_observation(1, "h2", 2), make_observation(2, "h1", 1)]),
    ("wrong_exit_status", [make_migration(0, moved=False)]),
    ("wrong_exit_status", [make_migration(2)]),
    ("wrong_destination", [make_migration(0, moved=True, host="h3")]),
    ("aborted_attempt_ran", [make_migration(1, moved=False, attempt=ABORTED),
                             make_observation(3, "h2", 2)]),
    ("unexplained_loss", [ALIVE, make_fault("pause", 5, "h2"), LOST]),
    ("unexplained_loss", [ALIVE, make_fault("kill", 5, "h1"), LOST]),
    ("unexplained_loss", [ALIVE, make_fault("kill", 1, "h2"), LOST]),
    ("unexplained_loss", [ALIVE, make_fault("kill", 5, "h2"), LOST_MID_ATTEMPT]),
    ("lost_by_safe_reboot", [make_fault("kill", 1, "h2"), ALIVE,
                             make_fault("safe_reboot", 5, "h1"), LOST_MID_ATTEMPT]),
    ("lost_by_safe_reboot", [*LOSS[:2], make_fault("safe_reboot", 6, "h1"), LOST_MID_ATTEMPT]),
    ("lost_by_safe_reboot", [ALIVE, make_fault("safe_reboot", 4, "h2"),
                             make_fault("kill", 5, "h1"), LOST_MID_ATTEMPT]),
    ("lost_by_safe_reboot", [ALIVE, make_fault("kill", 1, "h2"),
                             make_fault("safe_reboot", 5, "h2"), LOST]),
    ("resurrected", [*LOSS, make_observation(9, "h1", 3)]),
    ("resurrected", [*LOSS, make_call("get_port", 9, vm="b")]),
    ("missing_vm", [make_observation(1, "h1", 1, vm="c")]),
    ("unsettled_final_state", [FinalState([{**HOST, "vm_count": 2}], VMS)]),
    ("unsettled_final_state", [FinalState([{**HOST, "reserved_bytes": 8192}], VMS)]),
    ("unsettled_final_state", [FinalState([HOST], [VMS[0], {**VMS[1], "state": "suspended"}])]),
    ("failure", [Failure("h1 exited by itself", 1)]),
]


@pytest.mark.parametrize("name", GOOD_HISTORIES)
def test_good_history_passes(name):
    assert find_checks([*GOOD_HISTORIES[name], FinalState([HOST], VMS)]) == []


@pytest.mark.parametrize("check, events", BAD_HISTORIES)
def test_bad_history_fires_only_its_check(check, events):
    assert find_checks([*events, FinalState([HOST], VMS)]) == [check]


def test_empty_history_fails():
    assert find_checks([]) == ["no_final_state"]


def test_history_survives_its_file(tmp_path):
    History(LOSS).write(tmp_path / "history.jsonl")
    assert History.read(tmp_path / "history.jsonl").events == LOSS


@pytest.mark.parametrize("faults, is_late", [
    ([], True),
    ([make_fault("kill", 0.5, "h1")], True),
    ([make_fault("kill", 5, "h3")], True),
    ([make_fault("pause", 5, "etcd0", "etcd1", "etcd2")], True),
    ([make_fault("directory_partition", 5, "h1")], True),
    ([make_fault("link_partition", 5, "h1", "h3")], True),
    ([make_fault("link_partition", 5, "h1", "h2")], False),
    ([make_fault("pause", 5, "h2")], False),
    ([make_fault("client_pause", 5, "client1")], False),
    ([make_fault("client_pause", 5, "client2"), make_fault("kill", 5, "h3")], True),
    ([make_fault("kill", 5, "h3"), make_fault("kill", 5, "etcd0")], False),
])
def test_only_documented_faults_excuse_a_late_send(faults, is_late):
    send = make_call("notify", 5.1, 5.4, peer="b")
    history = History([
        make_call("get_port", 4), send, *faults,
        *(make_observation(start, host, 1, vm=vm)
          for start in (1, 9) for vm, host in (("a", "h1"), ("b", "h2")))])
    assert select_late_sends(select_covered_sends(history)) == ([send] if is_late else [])
