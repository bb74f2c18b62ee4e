"""A live host is silent throughout a recovery, and no record or other host names it."""

import signal
import time

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import (ACKNOWLEDGED_HEX, REPAIR_SECONDS, move_vm, poll_until,
                             repeat_until_success)


def start_duplicate_daemon(fleet):
    """Let "duplicate" register under the name of "live", which runs "web" and is cut off from etcd.

    Return the function that heals that.
    """
    fleet.start_etcd()
    backup = fleet.save_backup()
    fleet.start_hosts("live")
    fleet.create_guest("web", "live").call("write_memory", address=0, hex=ACKNOWLEDGED_HEX)
    heal_live_host = fleet.cut_off_from_etcd("live")
    fleet.restore_etcd(backup)
    # An incarnation is a time in seconds, and only a higher one fences.
    time.sleep(1)
    fleet.start_host("duplicate", name="live")
    wait_until(lambda: fleet.is_host_ready("duplicate"), "the duplicate serves")
    return heal_live_host


def start_name_conflict(fleet):
    """Both daemons run a VM, and host "other" has a link to the duplicate, which has the name."""
    heal_live_host = start_duplicate_daemon(fleet)
    fleet.start_hosts("other")
    fleet.set_endpoints("other")
    repeat_until_success(fleet, "vm", "create", "disk", "--host", "other", "--memory", "1MiB")
    move_vm(fleet, "disk", "live")
    heal_live_host()
    wait_until(lambda: fleet.read_metric("live", "host_waiting_for_name"), "live reaches etcd")
    assert fleet.list_running_hosts("live", "duplicate") == ["live", "duplicate"]


def assert_live_host_has_name(fleet):
    fleet.wait_for_vm("web", "running on live")
    assert not fleet.read_metric("live", "host_waiting_for_name")
    move_vm(fleet, "web", "other")
    reply = fleet.open_guest("web").call("read_memory", address=0, length=3)
    assert reply["hex"] == ACKNOWLEDGED_HEX


@run_in_namespace
def test_duplicate_daemon_does_not_fence_a_host_that_nobody_names(fleet):
    start_duplicate_daemon(fleet)()
    assert not poll_until(lambda: fleet.get_exit_status("live") is not None, 20)
    assert fleet.list_running_hosts("live")
    assert poll_until(lambda: fleet.get_exit_status("duplicate"), REPAIR_SECONDS) == 1
    fleet.start_hosts("other")
    fleet.set_endpoints("other")
    assert_live_host_has_name(fleet)


@run_in_namespace
def test_duplicate_daemon_releases_a_name_that_was_requested_before_it_served(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other")
    repeat_until_success(fleet, "vm", "list")
    backup = fleet.save_backup()
    fleet.start_hosts("live")
    fleet.create_guest("web", "live").call("write_memory", address=0, hex=ACKNOWLEDGED_HEX)
    # The directory waits for "other", so the duplicate serves only 2 s after its registration.
    fleet.kill("other")
    heal_live_host = fleet.cut_off_from_etcd("live")
    fleet.restore_etcd(backup)
    fleet.start_host("duplicate", name="live")
    wait_until(lambda: fleet.read_etcd_values("/cutover/hosts/live"), "the duplicate registers")
    heal_live_host()
    wait_until(lambda: fleet.get_exit_status("duplicate") == 1, "the duplicate exits")
    fleet.start_hosts("other")
    fleet.set_endpoints("other")
    assert_live_host_has_name(fleet)


@run_in_namespace
def test_duplicate_daemon_releases_the_name_once_its_vm_has_left(fleet):
    start_name_conflict(fleet)
    move_vm(fleet, "disk", "other")
    wait_until(lambda: fleet.get_exit_status("duplicate") == 1, "the duplicate exits")
    assert_live_host_has_name(fleet)
    fleet.wait_for_vm("disk", "running on other")


@run_in_namespace
def test_fence_of_a_duplicate_daemon_spares_the_live_host(fleet):
    start_name_conflict(fleet)
    heal_duplicate = fleet.isolate_host("duplicate")
    fleet.send_signal("duplicate", signal.SIGSTOP)
    fleet.run("host", "fence", "live")
    assert_live_host_has_name(fleet)
    heal_duplicate()
    fleet.send_signal("duplicate", signal.SIGCONT)
    wait_until(lambda: fleet.get_exit_status("duplicate") == 1, "the duplicate exits")
    fleet.wait_for_vm("disk", "lost on live")
    assert fleet.get_exit_status("live") is None
