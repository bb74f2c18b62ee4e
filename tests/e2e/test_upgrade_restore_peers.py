"""Released hosts read a backup with an earlier incarnation. test_upgrade.py has the variables."""

import os
from pathlib import Path

import pytest

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import assert_success, move_vm, poll_until, repeat_until_success
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401
from test_upgrade_restore import upgrade_host


def bind_during_restore(fleet, backup, peer, former_host):
    """Assert that `peer` on "other" can bind to "web", which has moved to "owner"."""
    port = fleet.open_guest("web").call("allocate_port", remote="peer")["port"]
    peer.call("read_memory", address=0, length=1)

    # The partition ends once the peer's host has read the backup's record of "web".
    heal_owner = fleet.cut_off_from_etcd("owner")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric(former_host, "directory_recovering"),
               "the recovery starts")
    peer.send("bind", remote="web", remote_port=port)
    wait_until(lambda: fleet.read_metric("other", "route_lookups_total") or peer.has_reply(0),
               "the peer's host looks the VM up")
    heal_owner()
    assert_success(peer)


@run_in_namespace
def test_upgraded_host_does_not_make_a_released_peer_lose_a_live_vm(fleet):
    fleet.start_etcd()
    program = Path(os.environ[RELEASED_BIN_VARIABLES["0.5.0"]], "cutoverd")
    hosts = ("first", "owner", "other")
    for host in hosts:
        fleet.start_host(host, program=program)
    wait_until(lambda: all(map(fleet.is_host_ready, hosts)), "the hosts serve")
    fleet.set_endpoints(*hosts)
    fleet.create_vm("web", "first")
    peer = fleet.create_guest("peer", "other")
    backup = fleet.save_backup()
    move_vm(fleet, "web", "owner")
    upgrade_host(fleet, "first")
    bind_during_restore(fleet, backup, peer, "first")


def add_released_host(fleet, host, endpoint_host="owner"):
    fleet.programs[host] = Path(os.environ[RELEASED_BIN_VARIABLES["0.5.0"]], "cutoverd")
    fleet.start_hosts(host)
    fleet.set_endpoints(endpoint_host)


def start_fleet_without_released_hosts(fleet):
    """Open a generation, in which "patched" runs "web"."""
    fleet.start_etcd()
    fleet.start_hosts("owner", "patched")
    repeat_until_success(fleet, "vm", "list")
    fleet.create_vm("web", "patched")


def restart_empty_host(fleet):
    move_vm(fleet, "web", "owner")
    upgrade_host(fleet, "patched")
    fleet.set_endpoints("owner")


def save_backup_and_restart(fleet):
    """Return a backup with a released host, and the incarnation of "patched" before its current."""
    start_fleet_without_released_hosts(fleet)
    add_released_host(fleet, "other")
    backup = fleet.save_backup()
    restart_empty_host(fleet)
    move_vm(fleet, "web", "patched")
    return backup


@pytest.mark.parametrize("is_in_backup", [True, False])
@run_in_namespace
def test_released_host_that_joined_an_open_directory_does_not_lose_a_live_vm(fleet, is_in_backup):
    start_fleet_without_released_hosts(fleet)
    backup = fleet.save_backup()
    add_released_host(fleet, "other")
    peer = fleet.create_guest("peer", "other")
    if is_in_backup:
        backup = fleet.save_backup()
    restart_empty_host(fleet)
    bind_during_restore(fleet, backup, peer, "patched")


@run_in_namespace
def test_second_daemon_waits_for_the_delayed_record_of_a_live_host(fleet):
    fleet.restore_etcd(save_backup_and_restart(fleet))
    fleet.start_host("duplicate", name="patched")
    # Longer than the delay of the record.
    assert not poll_until(lambda: fleet.is_host_ready("duplicate")
                          or fleet.get_exit_status("duplicate") is not None
                          or fleet.read_metric("patched", "host_waiting_for_name"), 25)
    fleet.wait_for_vm("web", "running on patched")


@run_in_namespace
def test_fence_fails_while_the_record_of_a_later_incarnation_is_delayed(fleet):
    backup = save_backup_and_restart(fleet)
    fleet.kill("patched")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("owner", "directory_recovering"), "the recovery starts")
    repeat_until_success(fleet, "host", "fence", "patched")
    repeat_until_success(fleet, "vm", "list")
    assert fleet.get_hosts()["patched"]["state"] == "fenced"
