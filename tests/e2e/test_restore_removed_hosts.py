"""etcd loses its data just after a host was fenced and removed."""

import time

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
