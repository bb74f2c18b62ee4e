"""A witness of an undecided handoff gets SIGTERM."""

import signal
import time

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import poll_until, repeat_until_success
from test_takeover_holds import interrupt_handoff_with_drained_witnesses
from test_takeover_limits import kill_destination_during_etcd_restart
from test_takeovers import assert_takeover, interrupt_handoff


def assert_witness_outlasts_sigterm(fleet, duration_seconds):
    wait_until(lambda: fleet.read_metric("other", "directory_recovering"), "the directory recovers")
    # No interface shows the arrival of a hold, which the source repeats every 0.5 s.
    time.sleep(2)
    fleet.send_signal("spare", signal.SIGTERM)
    assert not poll_until(lambda: fleet.get_exit_status("spare") is not None, duration_seconds)
    wait_until(lambda: "is a witness of an undecided handoff" in fleet.read_log("spare"),
               "spare logs why it stays")


@run_in_namespace
def test_stopping_witness_exits_only_once_the_handoff_is_decided(fleet):
    handoff, _ = interrupt_handoff(fleet, "spare")
    kill_destination_during_etcd_restart(fleet, handoff)
    # An empty host waits 15 s for the directory to confirm its last report.
    assert_witness_outlasts_sigterm(fleet, 17)
    repeat_until_success(fleet, "host", "fence", "destination")
    assert_takeover(fleet, handoff, "source")
    wait_until(lambda: fleet.get_exit_status("spare") == 0, "spare has exited with status 0")


@run_in_namespace
def test_drained_witness_stays_after_sigterm_until_both_sides_are_fenced(fleet):
    handoff = interrupt_handoff_with_drained_witnesses(fleet)
    kill_destination_during_etcd_restart(fleet, handoff)
    assert_witness_outlasts_sigterm(fleet, 3)
    fleet.kill("source")
    repeat_until_success(fleet, "host", "fence", "destination")
    assert not poll_until(lambda: fleet.get_exit_status("spare") is not None, 7)
    repeat_until_success(fleet, "host", "fence", "source")
    wait_until(lambda: fleet.get_exit_status("spare") == 0, "spare has exited with status 0")
