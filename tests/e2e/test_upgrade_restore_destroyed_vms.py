"""A VM is destroyed after the backup of a mixed fleet. test_upgrade.py describes the variables."""

import pytest

from harness import wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import move_vm, repeat_until_success
from test_upgrade import pytestmark  # noqa: F401
from test_upgrade_restore_peers import add_released_host, start_fleet_without_released_hosts


@pytest.mark.parametrize("host", ["patched", "owner", pytest.param("other", marks=expect_violation(
    "While the fleet has a host before 0.6.0, a VM that was destroyed after the backup reads "
    "`running` after a restore, if the host that destroyed it is such a host or has restarted."))])
@run_in_namespace
def test_destroyed_vm_does_not_read_running_after_a_restore(fleet, host):
    start_fleet_without_released_hosts(fleet)
    add_released_host(fleet, "other")
    backup = fleet.save_backup()
    move_vm(fleet, "web", host)
    fleet.run("vm", "destroy", "web")
    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("owner", "directory_recovering"), "the recovery starts")
    repeat_until_success(fleet, "vm", "list")
    state = fleet.describe_vm("web")
    assert_promise(not state.startswith("running"), f"the destroyed VM is {state}")
    fleet.create_vm("web", "owner")
