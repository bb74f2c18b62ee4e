"""A restarted host writes its record to a restored etcd before its former VMs are repaired.

That write fences its previous incarnation, which the backup names as the VMs' owner. Each of
several owners repairs after a random delay, so the write is likely to precede one of them.
"""

import time

import pytest

from harness import open_channel, wait_until
from known_issues import assert_promise
from partition_harness import SMALL_QUOTA_FLAG, run_in_namespace
from restore_harness import (assert_success, list_lost_vms, move_vm, poll_until,
                             repeat_until_success)

OWNERS = {f"web{index}": f"new{index}" for index in range(3)}
HOSTS = ("other", "old", *OWNERS.values())
OFFERED_PORT = 1
OUTAGE_SECONDS = 15


def empty_old_host(fleet):
    """Move each VM from "old" to its owner, and kill "old". Return an earlier backup."""
    fleet.start_etcd()
    fleet.start_hosts(*HOSTS)
    guests = {name: fleet.create_guest(name, "old") for name in OWNERS}
    fleet.create_vm("peer", "other")
    backup = fleet.save_backup()
    for name, owner in OWNERS.items():
        move_vm(fleet, name, owner)
        assert guests[name].call("allocate_port", remote="peer")["port"] == OFFERED_PORT
    fleet.run("drain", "old")
    fleet.kill("old")
    return backup


def restore_after_outage(fleet, backup):
    fleet.stop_etcd()
    fleet.replace_etcd_data(backup)
    time.sleep(OUTAGE_SECONDS)
    fleet.start_etcd()


def assert_no_vm_is_lost(fleet, duration_seconds):
    lost_names = poll_until(lambda: list_lost_vms(fleet), duration_seconds)
    assert_promise(not lost_names, f"the live VMs {lost_names} were listed as lost")
    peer = fleet.open_guest("peer")
    for name, owner in OWNERS.items():
        fleet.wait_for_vm(name, f"running on {owner}")
        peer.send("bind", remote=name, remote_port=OFFERED_PORT)
        assert_success(peer)


@run_in_namespace
def test_repair_of_a_host_record_does_not_cross_a_second_restore(fleet):
    backup = empty_old_host(fleet)
    fleet.start_hosts("old")
    fleet.run("host", "uncordon", "old")
    fleet.restore_etcd(backup)
    time.sleep(8)
    restore_after_outage(fleet, backup)
    assert_no_vm_is_lost(fleet, 25)


@run_in_namespace
def test_refused_registration_does_not_cross_a_restore(fleet):
    fleet.etcd_flags = [SMALL_QUOTA_FLAG]
    backup = empty_old_host(fleet)
    fleet.fill_etcd()
    fleet.start_host("old")
    time.sleep(6)
    restore_after_outage(fleet, backup)
    assert_no_vm_is_lost(fleet, 20)


@run_in_namespace
def test_loopback_host_does_not_register_before_the_repair(fleet):
    fleet.addresses = {host: f"127.0.2.{index + 1}" for index, host in enumerate(HOSTS)}
    # A host with a loopback address refuses an etcd that has another.
    fleet.get_etcd_address = fleet.get_address
    fleet.restore_etcd(empty_old_host(fleet))
    fleet.start_hosts("old")
    assert_no_vm_is_lost(fleet, 10)


@pytest.mark.parametrize("transport", ["udp", "tcp"])
@run_in_namespace
def test_host_replaces_the_stub_of_its_dead_predecessor(fleet, transport):
    """The survivor has a link to each host of the rack, and the records of only three."""
    rack = [f"rack{index}" for index in range(4)]
    fleet.host_settings = dict.fromkeys(["survivor", *rack],
                                        f'[channel]\ntransport = "{transport}"')
    fleet.start_etcd()
    fleet.start_hosts("survivor", *rack)
    disk = fleet.create_guest("disk", "survivor")
    for host in rack:
        open_channel(disk, "disk", fleet.create_guest(f"web-{host}", host), f"web-{host}")
    for host in rack:
        fleet.kill(host)
    fleet.restore_etcd(None)
    wait_until(lambda: len(fleet.read_etcd_values("/cutover/hosts/")) == 5, "each has a record")

    fleet.start_hosts(*rack)
    repeat_until_success(fleet, "vm", "list")
