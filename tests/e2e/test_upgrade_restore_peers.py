"""A released host looks a VM up in a restored backup. test_upgrade.py describes the variables."""

import os
from pathlib import Path

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import assert_success, move_vm
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401
from test_upgrade_restore import upgrade_host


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
    port = fleet.open_guest("web").call("allocate_port", remote="peer")["port"]
    peer.call("read_memory", address=0, length=1)

    # The partition ends once the peer's host has read the backup's record of "web".
    heal_owner = fleet.cut_off_from_etcd("owner")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("first", "directory_recovering"), "the recovery starts")
    peer.send("bind", remote="web", remote_port=port)
    wait_until(lambda: fleet.read_metric("other", "route_lookups_total") or peer.has_reply(0),
               "the peer's host looks the VM up")
    heal_owner()
    assert_success(peer)
