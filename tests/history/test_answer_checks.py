"""Each check of an answer or a console fires on a planted bad history, and not on a good one."""

import pytest

from checks import find_violations
from history import (Backup, Call, Console, Creation, Fault, FinalState, History, Listing,
                     Migration, Observation, Reading, Setup)
from test_command_checks import make_command

CORDON, UNCORDON = make_command(1, "host cordon h"), make_command(1, "host uncordon h")
SAFE = make_command(1, "host list h", [{"safe_to_reboot": True}])
ADMISSION = Migration("v", "h", 0, {"moved": True, "host": "h", "epoch": 2}, 3, 3.1)
REFUSAL = Migration("v", "h", 1, {"host": "a", "epoch": 1, "reason": "h is cordoned"}, 3, 3.1)
RESTORE = Fault("restore", ["etcd0"], 2, 2.5, detail="empty")
TIMED_RESTORE = Fault("restore", ["etcd0"], 2, 4, 2.3, "empty", restart_time=2.6)


def make_observation(start, vm, host, epoch=1, state="running"):
    return Observation(vm, host, epoch, state, start, start + 0.1)


def make_drain(exit_status, lost_names, moved_count):
    """`v` moves to the host `a`, and is lost there while `w` has yet to move."""
    result = {"id": 1, "lost_vms": [{"name": name} for name in lost_names],
              "progress": {"moved_vm_count": moved_count, "lost_vm_count": len(lost_names)}}
    return [make_command(1, "drain h --detach", {"id": 1}),
            make_command(2, "drain h", result, exit_status, end=9), make_observation(3, "v", "h"),
            Fault("kill", ["a"], 4, 4.5, 4.1), make_observation(5, "v", "a", 2, "lost"),
            make_observation(6, "w", "h")]


def make_consoles(*lines, **fields):
    return [Console("v", "w", list(lines), **fields),
            Console("w", "v", ["1 received 7", "2 sent 8"])]


def find_checks(events):
    vms = [{"name": event.vm, "state": "lost"} for event in events if type(event) is Observation]
    return [violation.check for violation in find_violations(
        History([Backup("empty", 0, 0), *events, FinalState([], vms)]))]


STALE_LOSS = [make_observation(1, "v", "a", 2), RESTORE, make_observation(2.2, "v", "b", 1, "lost")]
EARLY_LOSS = [make_observation(1, "v", "a"), Fault("kill", ["a"], 1.2, 1.5, 1.3),
              make_observation(1.6, "v", "a", 1, "lost")]
LATE_RESTORE = [Backup("full", 5, 5.1), Fault("restore", ["etcd0"], 6, 7, detail="full")]


def make_destroyed_call(start):
    return Call(1, "v", {"op": "take_pending"}, {"ok": False, "error": "vm_destroyed"}, start,
                start + 0.1)


def make_loss_during_restore(listing_time):
    """The members are erased from 2 to 2.3, and the VM's host dies before it claims the VM."""
    return [TIMED_RESTORE, Fault("kill", ["a"], 3, 6, 3.1),
            make_observation(listing_time, "v", "a", 2), make_observation(5, "v", "b", 1, "lost")]


def make_omission(creation_end, listing_time):
    return [Creation("v", 1, creation_end), Listing(["v"], 0, listing_time, listing_time + 0.1),
            RESTORE, Listing([], 0, 5, 5.1)]


GOOD_HISTORIES = {
    "listing_waits_for_a_dead_host": [
        Fault("kill", ["a"], 1.5, 6, 1.6), TIMED_RESTORE,
        Observation("v", "a", 2, "running", 2.1, 4.5), make_observation(5, "v", "b", 1, "lost")],
    "creation_undone": make_omission(6, 1.5),
    "listed_by_the_old_members": make_loss_during_restore(2.1),
    "record_erased": [*EARLY_LOSS, RESTORE, make_destroyed_call(9)],
    "uncordoned": [CORDON, make_command(2, "host uncordon h"), ADMISSION],
    "unknown_uncordon": [make_command(0, "host uncordon h", exit_status=1), CORDON, ADMISSION],
    "unknown_cordon": [make_command(1, "host cordon h", exit_status=1), ADMISSION],
    "cordon_erased": [CORDON, Fault("kill", ["h"], 1.9, 2.8, 2), RESTORE, ADMISSION],
    "terminated": [UNCORDON, Fault("safe_reboot", ["h"], 2, 4, detail="SIGTERM"), REFUSAL],
    "lost_on_the_backups_host": [*STALE_LOSS, Fault("kill", ["a"], 1.5, 4, 1.6)],
    "loss_reported": make_drain(1, ["v"], 1),
    "lost_after_return": [*make_drain(0, [], 2)[:3], make_command(10, "host uncordon h"),
                          Fault("kill", ["h"], 11, 12, 11.1),
                          make_observation(13, "v", "h", 4, "lost")],
    "consoles": make_consoles("1 sent 7", "2 received 8", "3 sent 9",
                              final_lines=["2 received 8"]),
}

BAD_HISTORIES = {
    "admitted_while_cordoned": [[make_command(0, "host uncordon h"), CORDON, ADMISSION],
                                [CORDON, RESTORE, ADMISSION],
                                [make_command(1, "drain h --detach", {"id": 1}), ADMISSION]],
    "refused_while_uncordoned": [[UNCORDON, REFUSAL]],
    "vm_on_safe_host": [[SAFE, make_observation(2, "v", "h")],
                        [make_observation(10, "w", "h"),
                         make_command(9, "drain g h", {"id": 1, "lost_vms": [], "progress": {}})],
                        [make_observation(10, "w", "h"),
                         make_command(9, "drain h", {"id": 1, "lost_vms": [], "progress": {}})]],
    "drain_hides_loss": [
        make_drain(0, [], 2), [*make_drain(0, [], 2)[:3], Fault("kill", ["h"], 4, 5, 4.1),
                               make_observation(10, "v", "h", 1, "lost")]],
    "wrong_drain_losses": [make_drain(0, ["v"], 1), make_drain(1, ["v", "w"], 0)],
    "drain_total_too_low": [make_drain(1, ["v"], 0)],
    "epoch_decreased": [[make_observation(1, "v", "b", 2), REFUSAL],
                        [make_observation(1, "v", "b", 2), RESTORE, make_observation(3, "v", "a")],
                        [*STALE_LOSS[:2], make_observation(2.2, "v", "b")]],
    "unexpected_reply": [[*EARLY_LOSS, make_destroyed_call(1.8), RESTORE],
                         [*EARLY_LOSS, *LATE_RESTORE, make_destroyed_call(9)]],
    "drain_not_linearizable": [[Setup("h", []), RESTORE, Listing([], 0, 3, 3.1),
                                make_command(4, "host cordon h"),
                                Reading("hosts", {"cordoned": [], "fenced": []}, 5, 5.1)]],
    "vm_not_listed": [[*EARLY_LOSS, Listing(["v"], 0, 2, 2.1), *LATE_RESTORE,
                       Listing([], 0, 9, 9.1)], make_omission(1.9, 1.5), make_omission(3, 4)],
    "vm_not_linearizable": [[RESTORE, make_command(3, "vm create v --host a"),
                             make_command(4, "vm destroy v"), Fault("kill", ["a"], 4.5, 4.8, 4.6),
                             make_observation(5, "v", "a", 1, "lost")]],
    "unexplained_loss": [[*STALE_LOSS, Fault("kill", ["c"], 1.5, 4, 1.6)],
                         STALE_LOSS, [*STALE_LOSS, Fault("safe_reboot", ["a"], 1.5, 4, 1.6)],
                         [Fault("kill", ["a"], 1, 2, 1.1), make_observation(3, "v", "a"),
                          make_observation(4, "v", "a", state="lost")]],
    "console_line_lost_or_repeated": [make_consoles("1 sent 7", "1 sent 7"),
                                      make_consoles("2 received 8")],
    "guests_disagree": [make_consoles("1 sent 7", "2 received 9")],
    "console_rewritten": [make_consoles("1 sent 7", final_lines=["3 sent 9"])],
    "console_ended": [make_consoles("1 sent 7", exit_status=1)],
    "false_peer_loss": [make_consoles("1 sent 7", "peer lost", exit_status=0)],
    "guest_failed": [make_consoles("1 sent 7", "FAILED: !is_notification_lost"),
                     [make_observation(1, "v", "a", state="crashed")]],
}


@pytest.mark.parametrize("name", GOOD_HISTORIES)
def test_good_history_passes(name):
    assert find_checks(GOOD_HISTORIES[name]) == []


@pytest.mark.parametrize("check, events", [
    (check, events) for check, histories in BAD_HISTORIES.items() for events in histories])
def test_bad_history_fires_only_its_check(check, events):
    assert set(find_checks(events)) == {check}


@pytest.mark.parametrize("events", [
    make_loss_during_restore(2.4),
    *([TIMED_RESTORE, Observation("v", "a", 2, "running", 2.2, end),
       Fault("kill", ["a"], 4.6, 6, 4.7), make_observation(5, "v", "b", 1, "lost")]
      for end in (2.7, 4.5)),
    [TIMED_RESTORE, Fault("kill", ["a"], 1.5, 6, 1.6),
     make_observation(2.01, "v", "a", 2), make_observation(2.15, "v", "b", 1, "lost")],
])
def test_stale_record_is_a_violation_after_a_claim_or_before_the_erasure(events):
    assert set(find_checks(events)) == {"epoch_decreased", "unexplained_loss"}
