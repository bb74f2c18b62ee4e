"""test_restore_delayed_records.py with a released host, which makes the delay 15 s.

test_upgrade.py describes the variables.
"""

from partition_harness import run_in_namespace
from test_restore_delayed_records import (assert_drain_omits_an_earlier_vm,
                                          assert_drain_reports_its_loss,
                                          assert_host_is_a_destination, start_fleet)
from test_upgrade import pytestmark  # noqa: F401
from test_upgrade_restore_peers import add_released_host


def start_mixed_fleet(fleet):
    start_fleet(fleet)
    add_released_host(fleet, "released", endpoint_host="other")
    fleet.run("host", "cordon", "released")


@run_in_namespace
def test_host_with_a_delayed_record_is_a_destination(fleet):
    start_mixed_fleet(fleet)
    assert_host_is_a_destination(fleet)


@run_in_namespace
def test_drain_omits_a_vm_of_the_backups_incarnation(fleet):
    start_mixed_fleet(fleet)
    assert_drain_omits_an_earlier_vm(fleet)


@run_in_namespace
def test_drain_reports_the_loss_of_a_host_with_a_delayed_record(fleet):
    start_mixed_fleet(fleet)
    assert_drain_reports_its_loss(fleet)
