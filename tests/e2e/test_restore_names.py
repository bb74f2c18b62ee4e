"""Clients name a live VM that the restored backup lacks."""

import time

from harness import open_channel, wait_until
from known_issues import assert_promise
from partition_harness import API_PORT, MEMBERS, run_in_namespace
from restore_harness import (REPAIR_SECONDS, assert_success, list_vms, poll_until,
                             repeat_until_success, try_command)

VM_PREFIX = "/cutover/vms/"


def erase_vm_records(fleet):
    """Leave etcd stopped, with a backup that lacks "web" and "peer". Return their guests."""
    fleet.start_etcd()
    fleet.start_hosts("other", "owner")
    backup = fleet.save_backup()
    web, peer = fleet.create_guest("web", "owner"), fleet.create_guest("peer", "other")
    open_channel(web, "web", peer, "peer")
    fleet.stop_etcd()
    fleet.replace_etcd_data(backup)
    return web, peer


@run_in_namespace
def test_client_of_a_live_vm_outlasts_a_restore(fleet):
    web, _ = erase_vm_records(fleet)
    heal = fleet.drop_packets(f"ip daddr {fleet.get_address('owner')} tcp dport {API_PORT}")
    # The client looks for its VM before the owner has repaired the record.
    heal_owner = fleet.cut_off_from_etcd("owner")
    web.send("write_memory", address=0, hex="c0ffee")
    time.sleep(2)
    fleet.start_etcd()
    web.has_reply(20)
    heal_owner()
    heal()
    assert_success(web, 40)


@run_in_namespace
def test_name_of_a_live_peer_resolves_throughout_a_restore(fleet):
    _, peer = erase_vm_records(fleet)
    for member in MEMBERS:
        fleet.start_member(member)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        peer.send("allocate_port", remote="web")
        assert_success(peer)
        time.sleep(0.05)


@run_in_namespace
def test_vm_that_is_created_before_the_repair_keeps_its_name(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first", "second")
    fleet.set_endpoints("second")
    backup = fleet.save_backup()
    fleet.create_vm("web", "first")
    first_id = fleet.run_etcdctl("get", VM_PREFIX, "--prefix", "--keys-only").stdout.strip()
    first_id = first_id.removeprefix(VM_PREFIX)
    # The creation precedes the repair.
    heal = fleet.cut_off_from_etcd("first")
    fleet.restore_etcd(backup)
    is_created = poll_until(lambda: try_command(
        fleet, "vm", "create", "web", "--host", "second", "--memory", "2MiB"), 20)
    heal()
    wait_until(lambda: "first" in [vm["host"] for vm in list_vms(fleet)], "first has repaired")

    if is_created:
        repeat_until_success(fleet, "vm", "destroy", "web", "--id", first_id)
        assert_promise(
            poll_until(lambda: fleet.describe_vm("web") == "running on second", REPAIR_SECONDS),
            f"`vm show web` does not find the only VM of {list_vms(fleet)}")
