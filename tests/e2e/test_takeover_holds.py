"""When a witness of an undecided handoff may reboot."""

import signal

from harness import wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import Handoff, run_in_namespace
from restore_harness import poll_until, repeat_until_success
from test_takeover_limits import kill_destination_during_etcd_restart
from test_takeovers import SIDES, assert_takeover, interrupt_handoff


def is_spare_safe_to_reboot(fleet):
    return fleet.read_metric("spare", "host_safe_to_reboot")


def reboot_spare_if_safe_and_fence_destination(fleet):
    if poll_until(lambda: is_spare_safe_to_reboot(fleet), 10):
        fleet.kill("spare")
        fleet.start_hosts("spare")
    repeat_until_success(fleet, "host", "fence", "destination")


def assert_source_resumes(fleet):
    assert_promise(poll_until(lambda: fleet.list_running_hosts("source"), 15),
                   "web does not resume on its source")


def interrupt_handoff_with_drained_witnesses(fleet):
    """Return the Handoff. "other" and "spare" are safe to reboot before it begins."""
    handoff = Handoff(fleet, mebibyte_count=2)
    fleet.start_hosts("spare")
    fleet.run("vm", "destroy", "peer")
    repeat_until_success(fleet, "drain", "other", "spare")
    handoff.start_precopy(*SIDES)
    handoff.wait_for_partition()
    return handoff


@run_in_namespace
def test_witness_is_not_safe_to_reboot_while_the_survivor_is_paused(fleet):
    handoff, _ = interrupt_handoff(fleet, "spare")
    kill_destination_during_etcd_restart(fleet, handoff)
    repeat_until_success(fleet, "host", "cordon", "spare")
    assert not poll_until(lambda: is_spare_safe_to_reboot(fleet), 2)
    fleet.send_signal("source", signal.SIGSTOP)
    assert not poll_until(lambda: is_spare_safe_to_reboot(fleet), 15)
    drain = fleet.spawn("drain", "spare")
    wait_until(lambda: "witness of an undecided handoff (VM web from source to destination)"
               in fleet.run("drain", "status", expected_status=None).stdout,
               "the drain's status names the hold")
    fleet.send_signal("source", signal.SIGCONT)
    repeat_until_success(fleet, "host", "fence", "destination")
    assert_takeover(fleet, handoff, "source")
    wait_until(lambda: drain.poll() == 0, "the drain has succeeded")


@expect_violation("A witness that no side reaches from 0.5 s after the cut becomes safe to reboot, "
                  "and its reboot then loses the VM.")
@run_in_namespace
def test_source_resumes_although_no_hold_has_reached_its_witness(fleet):
    handoff = Handoff(fleet, mebibyte_count=2)
    fleet.start_hosts("spare")
    heals = [fleet.cut_channel_link("destination", "spare")]
    handoff.start_precopy(*SIDES)
    poll_until(handoff.relay.has_seen_ready.is_set, 30)
    heals.append(fleet.cut_channel_link("source", "spare"))
    handoff.wait_for_partition()
    kill_destination_during_etcd_restart(fleet, handoff)
    repeat_until_success(fleet, "host", "cordon", "spare")
    reboot_spare_if_safe_and_fence_destination(fleet)
    for heal in heals:
        heal()
    assert_source_resumes(fleet)
