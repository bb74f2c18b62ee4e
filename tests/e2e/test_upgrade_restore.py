"""The directory is restored in a fleet that has hosts of the previous release."""

import pytest

from harness import CUTOVERD, wait_until
from partition_harness import run_in_namespace
from restore_harness import list_lost_vms, move_vm, poll_until, repeat_until_success
from test_restore_delayed_records import (assert_drain_omits_an_earlier_vm,
                                          assert_drain_reports_its_loss,
                                          assert_host_is_a_destination, start_fleet)
from upgrade_harness import RELEASED_CUTOVERD, needs_release

pytestmark = needs_release

DELAYED_RECORD_CHECKS = {"destination": assert_host_is_a_destination,
                         "earlier_vm": assert_drain_omits_an_earlier_vm,
                         "loss": assert_drain_reports_its_loss}


def upgrade_host(fleet, host):
    fleet.kill(host)
    fleet.start_hosts(host)


def assert_recovery(fleet, backup, hosts_by_vm):
    def has_recovered():
        assert not list_lost_vms(fleet)
        return all(fleet.describe_vm(vm) == f"running on {host}"
                   for vm, host in hosts_by_vm.items()
                   ) and not fleet.read_metric("first", "directory_recovering")

    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("first", "directory_recovering"), "the recovery starts")
    wait_until(has_recovered, "each record names its VM's host")


@pytest.mark.parametrize("is_empty", [False, True])
@run_in_namespace
def test_backup_of_a_release_is_restored_during_and_after_an_upgrade(fleet, is_empty):
    fleet.start_etcd()
    for host in ("first", "second"):
        fleet.start_host(host, program=RELEASED_CUTOVERD)
    wait_until(lambda: fleet.is_host_ready("first") and fleet.is_host_ready("second"), "both serve")
    fleet.set_endpoints("first", "second")
    fleet.create_vm("web", "first")
    fleet.create_vm("db", "second")
    backup = None if is_empty else fleet.save_backup()

    move_vm(fleet, "web", "second")
    upgrade_host(fleet, "first")
    fleet.set_endpoints("first")
    move_vm(fleet, "db", "first")
    assert_recovery(fleet, backup, {"web": "second", "db": "first"})

    move_vm(fleet, "web", "first")
    upgrade_host(fleet, "second")
    move_vm(fleet, "db", "second")
    assert_recovery(fleet, backup, {"web": "first", "db": "second"})
    repeat_until_success(fleet, "vm", "create", "new", "--host", "second", "--memory", "1MiB")


@pytest.mark.parametrize("check_name", DELAYED_RECORD_CHECKS)
@run_in_namespace
def test_commands_follow_a_restore_while_the_release_delays_a_record(fleet, check_name):
    """For 6 s, a host of the release leaves a backup's record of its predecessor in place."""
    fleet.programs["patched"] = RELEASED_CUTOVERD
    start_fleet(fleet)
    DELAYED_RECORD_CHECKS[check_name](fleet)


@pytest.mark.parametrize("released_host", ["live", "duplicate"])
@run_in_namespace
def test_second_daemon_does_not_fence_a_live_host_of_the_other_version(fleet, released_host):
    fleet.programs[released_host] = RELEASED_CUTOVERD
    fleet.start_etcd()
    fleet.start_hosts("live", "other")
    backup = fleet.save_backup()
    fleet.kill("live")
    fleet.start_hosts("live")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "live", "--memory", "1MiB")
    fleet.restore_etcd(backup)
    fleet.start_host("duplicate", name="live", program=fleet.programs.get("duplicate", CUTOVERD))
    assert not poll_until(lambda: fleet.get_exit_status("live") is not None
                          or fleet.is_host_ready("duplicate"), 25)
    fleet.wait_for_vm("web", "running on live")


@pytest.mark.parametrize("released_host", ["first", "late"])
@run_in_namespace
def test_host_replaces_the_stub_that_the_other_version_wrote(fleet, released_host):
    fleet.programs[released_host] = RELEASED_CUTOVERD
    fleet.start_etcd()
    fleet.start_hosts("first", "late")
    fleet.set_endpoints("first")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "first", "--memory", "1MiB")
    move_vm(fleet, "web", "late")

    heal_late_host = fleet.cut_off_from_etcd("late")
    fleet.restore_etcd(None)
    wait_until(lambda: fleet.run_etcdctl("get", "--keys-only", "/cutover/hosts/late").stdout,
               "first writes a stub")
    heal_late_host()
    fleet.wait_for_vm("web", "running on late")
    wait_until(lambda: not fleet.read_metric("first", "directory_recovering"), "the opening")
    move_vm(fleet, "web", "first")


@run_in_namespace
def test_fence_ends_the_incarnation_whose_record_the_release_delays(fleet):
    fleet.programs["released"] = RELEASED_CUTOVERD
    fleet.start_etcd()
    fleet.start_hosts("released", "server", "target")
    backup = fleet.save_backup()
    upgrade_host(fleet, "target")
    fleet.set_endpoints("server")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "released", "--memory", "1MiB")
    move_vm(fleet, "web", "target")
    incarnation = fleet.get_hosts()["target"]["incarnation"]
    fleet.kill("target")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("server", "directory_recovering"), "the recovery starts")
    repeat_until_success(fleet, "host", "fence", "target")
    repeat_until_success(fleet, "vm", "list")
    target = fleet.get_hosts()["target"]
    assert (target["state"], target["incarnation"]) == ("fenced", incarnation)
