"""Each check of P6 fires on a planted bad history, and not on the nearest good one."""

import pytest

from command_checks import find_command_violations
from history import Backup, Command, Fault, FinalState, History, Observation, Reading, Setup


def make_command(start, line, result=None, exit_status=0, end=None, message=""):
    return Command(line.split(), exit_status, result, start, end or start + 0.1, message)


def make_drain(start, drain_id, was_joined=False):
    return make_command(start, "drain h --detach --max-in-flight 7",
                        {"id": drain_id, "was_joined": was_joined})


def make_update(start, line, *ids):
    return make_command(start, f"drain {line}", {"ids": list(ids)})


def make_hosts_reading(start, cordoned=(), fenced=()):
    return Reading("hosts", {"cordoned": cordoned, "fenced": fenced}, start, start + 0.1)


def make_drain_reading(start, drain_id, is_paused=False, max_in_flight=7):
    value = drain_id and {"id": drain_id, "max_in_flight": max_in_flight, "is_paused": is_paused}
    return Reading("drain", value, start, start + 0.1)


def make_observation(start, host):
    return Observation("v", host, 1, "running", start, start + 0.1)


def find_checks(events):
    return [check for check, *_ in find_command_violations(History([Setup("h", []), *events]))]


CORDON, UNCORDON = make_command(1, "host cordon h"), make_command(2, "host uncordon h")
UNKNOWN_CORDON = make_command(1, "host cordon h", exit_status=1)
DRAIN = make_drain(1, 1)
CREATE = make_command(1, "vm create v --host a --memory 1MiB")
REFUSAL = "the VM is migrating"
KILL = Fault("kill", ["k"], 1, 5)
FENCE = [KILL, make_command(2, "host fence k"), make_command(4, "cluster restart k")]
REVIVAL = [Backup("old", 0, 0.1), CREATE, Backup("new", 3, 3.1), make_command(4, "vm destroy v"),
           Fault("restore", ["etcd0"], 10, 11, detail="new"),
           make_command(12, "vm show v", {"state": "lost", "host": "a"}), FinalState([], [])]

GOOD_HISTORIES = {
    "revived_and_erased": [*REVIVAL, Fault("restore", ["etcd0"], 13, 14, detail="old")],
    "concurrent": [make_command(1, "host cordon h", end=3), UNCORDON, make_hosts_reading(4, ["h"])],
    "unknown_applied_late": [UNKNOWN_CORDON, UNCORDON, make_hosts_reading(3),
                             make_hosts_reading(4, ["h"])],
    "unknown_never_applied": [UNKNOWN_CORDON, make_hosts_reading(3)],
    "unknown_drain": [make_command(1, "drain h --detach --max-in-flight 7", exit_status=1),
                      make_drain_reading(2, 5), make_drain(3, 5, was_joined=True)],
    "joined_while_paused": [DRAIN, make_update(2, "pause", 1, 9), make_drain(3, 1, was_joined=True),
                            make_drain_reading(4, 1, is_paused=True)],
    "cancelled": [DRAIN, make_update(2, "cancel 1", 1), make_drain_reading(3, None),
                  make_hosts_reading(3, ["h"]), make_drain(4, 2), make_update(5, "pause 1"),
                  make_drain_reading(6, 2)],
    "unknown_move": [CREATE, make_command(2, "migrate v --to b", exit_status=1),
                     make_observation(3, "a"), make_observation(4, "b")],
    "unknown_destruction": [
        CREATE, make_command(2, "vm destroy v", exit_status=1, message=f"not yet known: {REFUSAL}"),
        FinalState([], [])],
    "fenced": [*FENCE, make_hosts_reading(3, fenced=["k"]), make_hosts_reading(6)],
}

BAD_HISTORIES = {
    "drain_not_linearizable": [
        [CORDON, make_hosts_reading(2)],
        [CORDON, UNCORDON, make_hosts_reading(3, ["h"])],
        [UNKNOWN_CORDON, make_hosts_reading(1.5, ["h"]), UNCORDON, make_hosts_reading(3, ["h"])],
        [DRAIN, make_update(2, "cancel", 1), make_drain_reading(3, 2)],
        [DRAIN, make_update(2, "pause", 1), make_update(3, "resume", 1),
         make_drain_reading(4, 1, is_paused=True)],
        [make_update(0, "cancel"), DRAIN, make_drain_reading(2, None)],
        [DRAIN, make_update(2, "update --max-in-flight 8", 1), make_drain_reading(3, 1)],
        [DRAIN, make_update(2, "cancel 1")],
        [DRAIN, make_command(1, "host uncordon h"), make_drain_reading(2, 1),
         make_update(3, "pause 1")],
        [make_drain(1, 1, was_joined=True)],
        [DRAIN, UNCORDON, make_drain(3, 1)],
    ],
    "vm_not_linearizable": [
        [*REVIVAL, Fault("restore", ["etcd0"], 13, 14, detail="new")],
        [CREATE, make_command(2, "migrate v --to b", {"moved": False}, 1),
         make_observation(3, "b")],
        [CREATE, make_command(2, "migrate v --to b", {"moved": True}), make_observation(3, "a")],
        [CREATE, make_command(2, "vm destroy v", exit_status=1, message=REFUSAL),
         FinalState([], [])],
        [CREATE, make_command(2, "vm destroy v"), make_observation(3, "a")],
        [CREATE, make_command(2, "vm show v", exit_status=2)],
        [CREATE, make_command(2, "migrate v --to b", {"moved": True}),
         make_command(3, "vm show v", {"state": "lost", "host": "a"})],
    ],
    "live_host_fenced": [[*FENCE, make_hosts_reading(6, fenced=["k"])],
                         [*FENCE, make_command(6, "host fence k")]],
    "fence_without_effect": [[*FENCE, make_hosts_reading(3)]],
}


@pytest.mark.parametrize("name", GOOD_HISTORIES)
def test_good_history_passes(name):
    assert find_checks(GOOD_HISTORIES[name]) == []


@pytest.mark.parametrize("check, events", [
    (check, events) for check, histories in BAD_HISTORIES.items() for events in histories])
def test_bad_history_fires_only_its_check(check, events):
    assert find_checks(events) == [check]
