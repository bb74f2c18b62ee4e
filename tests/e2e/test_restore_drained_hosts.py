"""The backup shows a host as drained and stopped. It runs a VM again, and cannot reach etcd."""

import signal

import pytest

from harness import wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from restore_harness import move_vm, repeat_until_success, try_command


def restore_backup_of_stopped_host(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "patched")
    fleet.run("drain", "patched")
    fleet.send_signal("patched", signal.SIGTERM)
    wait_until(lambda: fleet.get_exit_status("patched") == 0, "the host has exited")
    backup = fleet.save_backup()
    fleet.start_hosts("patched")
    fleet.set_endpoints("other")
    fleet.run("host", "uncordon", "patched")
    fleet.create_vm("web", "patched")
    fleet.cut_off_from_etcd("patched")
    fleet.restore_etcd(backup)
    repeat_until_success(fleet, "drain", "status")


@run_in_namespace
def test_drain_fails_for_the_host(fleet):
    restore_backup_of_stopped_host(fleet)
    fleet.run("drain", "patched", "--deadline", "20s", expected_status=1)


@run_in_namespace
def test_status_does_not_show_the_host_as_safe(fleet):
    restore_backup_of_stopped_host(fleet)
    (drain,) = fleet.run_json("drain", "status")
    assert_promise(not drain["hosts"][0]["safe_to_reboot"], f"the status is {drain}")


def start_fleet_with_uncordoned_host(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "patched")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "other", "--memory", "1MiB")
    fleet.patch_host("patched")


def assert_drain_survives_second_restore(fleet, is_rebooted=False):
    backup = fleet.save_backup()
    fleet.kill("patched")
    fleet.restore_etcd(None)
    fleet.start_hosts("patched")
    repeat_until_success(fleet, "drain", "patched")
    if is_rebooted:
        fleet.kill("patched")
        fleet.start_hosts("patched")

    fleet.restore_etcd(backup)
    repeat_until_success(fleet, "vm", "create", "disk", "--host", "other", "--memory", "1MiB")
    assert_promise(not try_command(fleet, "migrate", "web", "--to", "patched"),
                   "the drained host admitted a VM")
    assert fleet.get_hosts()["patched"]["cordoned"]
    repeat_until_success(fleet, "host", "uncordon", "patched")
    move_vm(fleet, "web", "patched")


@run_in_namespace
def test_second_restore_does_not_undo_a_drain_that_followed_the_first(fleet):
    start_fleet_with_uncordoned_host(fleet)
    assert_drain_survives_second_restore(fleet)


@pytest.mark.parametrize("is_rebooted", [False, True])
@run_in_namespace
def test_second_restore_does_not_undo_a_drain_after_a_clock_was_ahead(fleet, is_rebooted):
    start_fleet_with_uncordoned_host(fleet)
    key = "/cutover/directives/patched"
    # Overrides field 2, the generation, with what a command writes at a Unix time of 2^42 ms.
    fleet.write_etcd_value(key, fleet.read_etcd_values(key)[key] + b"\x10" + b"\x80" * 6 + b"\x01")
    assert_drain_survives_second_restore(fleet, is_rebooted)
