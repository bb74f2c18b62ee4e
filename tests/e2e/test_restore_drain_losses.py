"""What a drain says of a VM that a restore has erased, and whose host then dies."""

import json

from drain_harness import SLOW, create_full_vm, wait_for_migration
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success


def drain_after_the_loss(fleet, end_incarnation):
    fleet.start_etcd()
    fleet.start_hosts("first", "second", "destination")
    backup = fleet.save_backup()
    for host in ("first", "second"):
        create_full_vm(fleet, f"web-{host}", host, 1)
    fleet.run("drain", "first", "second", "--detach", *SLOW)
    wait_for_migration(fleet, "web-first")
    fleet.stop_etcd()
    fleet.kill("first")
    fleet.replace_etcd_data(backup)
    fleet.start_etcd()
    end_incarnation()
    repeat_until_success(fleet, "vm", "list")
    return fleet.run("drain", "first", "second", "--bandwidth", "unlimited", "--json",
                     expected_status=None)


@run_in_namespace
def test_drain_says_that_the_losses_of_a_fenced_host_may_be_incomplete(fleet):
    def fence_host():
        fleet.set_endpoints("destination")
        repeat_until_success(fleet, "host", "fence", "first")

    result = drain_after_the_loss(fleet, fence_host)
    assert json.loads(result.stdout)["hosts_with_unknown_vms"] == ["first"]
    assert "lost VMs may be incomplete" in fleet.run("drain", "status").stdout


@expect_violation("no record and no host is left to name the VM")
@run_in_namespace
def test_drain_names_a_lost_vm_that_is_newer_than_the_backup(fleet):
    result = drain_after_the_loss(fleet, lambda: fleet.start_hosts("first"))
    assert json.loads(result.stdout)["hosts_with_unknown_vms"] == ["first"]
    assert_promise([vm["name"] for vm in json.loads(result.stdout)["lost_vms"]] == ["web-first"],
                   f"the drain exited with {result.returncode}: {result.stdout}")
