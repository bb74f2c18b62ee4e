"""One side of a handoff dies before it has won, and before a recovering directory hears from it."""

import pytest

from harness import wait_until
from partition_harness import Handoff, run_in_namespace
from restore_harness import ACKNOWLEDGED_HEX, repeat_until_success

SIDES = ("source", "destination")


def get_other_side(side):
    return SIDES[1 - SIDES.index(side)]


def interrupt_handoff(fleet, *further_hosts):
    """Leave both sides undecided and cut off from etcd. Return the Handoff and a backup."""
    handoff = Handoff(fleet, mebibyte_count=2)
    fleet.start_hosts(*further_hosts)
    handoff.write_from_peer(ACKNOWLEDGED_HEX)
    handoff.start_precopy(*SIDES)
    backup = fleet.save_backup()
    handoff.wait_for_partition()
    return handoff, backup


def assert_takeover(fleet, handoff, survivor):
    wait_until(lambda: fleet.list_running_hosts(survivor), f"web runs on {survivor}")
    fleet.wait_for_vm("web", f"running on {survivor}")
    assert fleet.read_metric(survivor, "handoff_takeovers_total") == 1
    assert handoff.read_granted_page(len(ACKNOWLEDGED_HEX) // 2) == ACKNOWLEDGED_HEX
    handoff.write_from_peer("01")
    assert handoff.read_granted_page(1) == "01"


@pytest.mark.parametrize("dead_side, etcd_data", [
    ("source", "kept"), ("source", "backup"), ("destination", "backup"), ("source", "empty"),
    ("destination", "empty")])
@run_in_namespace
def test_survivor_runs_the_vm_after_an_outage_of_etcd(fleet, dead_side, etcd_data):
    handoff, backup = interrupt_handoff(fleet)
    fleet.kill(dead_side)
    fleet.stop_etcd()
    if etcd_data != "kept":
        fleet.replace_etcd_data(backup if etcd_data == "backup" else None)
    handoff.heal_etcd_link()
    handoff.heal_host_links()
    fleet.start_etcd()
    repeat_until_success(fleet, "host", "fence", dead_side)
    assert_takeover(fleet, handoff, get_other_side(dead_side))
