"""etcd loses its data just after a host has left the fleet."""

import time

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import move_vm, poll_until, repeat_until_success


@run_in_namespace
def test_removed_host_does_not_delay_the_opening(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "first", "--memory", "1MiB")
    fleet.start_hosts("retired")
    fleet.set_endpoints("first")
    for host in ("retired", "first"):
        move_vm(fleet, "web", host)
    # The fence takes 8 s, so it ends between two of the periodic reads of the record by "first".
    time.sleep(2.5)
    fleet.kill("retired")
    fleet.run("host", "fence", "retired")
    fleet.run("host", "remove", "retired")
    # "first" removes the host from the ring once it has read the fence.
    read_ring = ("get", "--prefix", "/cutover/ring/")
    poll_until(lambda: "retired" not in fleet.run_etcdctl(*read_ring).stdout, 3)
    fleet.restore_etcd(None)
    repeat_until_success(fleet, "vm", "create", "disk", "--host", "first", "--memory", "1MiB")


@run_in_namespace
def test_stub_whose_address_another_host_has_can_be_fenced(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first", "retired")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "retired", "--memory", "1MiB")
    move_vm(fleet, "web", "first")
    fleet.kill("retired")
    # Without these keys, "first" keeps no record of "retired", but only its link.
    for key, name in fleet.read_etcd_values("/cutover/ring/").items():
        if name == b"retired":
            fleet.run_etcdctl("del", key)
    fleet.addresses["successor"] = fleet.addresses["retired"]
    fleet.start_hosts("successor")
    fleet.set_endpoints("first")
    fleet.create_vm("disk", "successor")
    fleet.restore_etcd(None)
    wait_until(lambda: fleet.read_etcd_values("/cutover/hosts/retired"), "first writes a stub")
    repeat_until_success(fleet, "host", "fence", "retired")
    repeat_until_success(fleet, "vm", "list")
