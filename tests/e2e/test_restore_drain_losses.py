"""What a drain says of a VM that a restore has erased, and whose host then dies."""

import json

from drain_harness import SLOW, create_full_vm, wait_for_migration
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import repeat_until_success


@expect_violation("no record and no host is left to name the VM")
@run_in_namespace
def test_drain_names_a_lost_vm_that_is_newer_than_the_backup(fleet):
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
    fleet.start_hosts("first")
    repeat_until_success(fleet, "vm", "list")
    result = fleet.run("drain", "first", "second", "--bandwidth", "unlimited", "--json",
                       expected_status=None)
    assert_promise([vm["name"] for vm in json.loads(result.stdout)["lost_vms"]] == ["web-first"],
                   f"the drain exited with {result.returncode}: {result.stdout}")
