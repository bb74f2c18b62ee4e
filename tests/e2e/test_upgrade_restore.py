"""A released version's backup, restored during and after an upgrade.

test_upgrade.py describes the variables.
"""

import os
from pathlib import Path

import pytest

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import list_lost_vms, move_vm, repeat_until_success
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401


def upgrade_host(fleet, host):
    fleet.kill(host)
    fleet.start_hosts(host)


def assert_recovery(fleet, backup, hosts_by_vm):
    def has_recovered():
        assert not list_lost_vms(fleet)
        return all(fleet.describe_vm(vm) == f"running on {host}"
                   for vm, host in hosts_by_vm.items()
                   ) and not fleet.read_metric("first", "directory_recovering")

    fleet.restore_etcd(backup)
    wait_until(lambda: fleet.read_metric("first", "directory_recovering"), "the recovery starts")
    wait_until(has_recovered, "each record names its VM's host")


@pytest.mark.parametrize("version, is_empty", [("0.4.0", False), ("0.5.0", False), ("0.5.0", True)])
@run_in_namespace
def test_backup_of_a_release_is_restored_during_and_after_an_upgrade(fleet, version, is_empty):
    fleet.start_etcd()
    program = Path(os.environ[RELEASED_BIN_VARIABLES[version]], "cutoverd")
    for host in ("first", "second"):
        fleet.start_host(host, program=program)
    wait_until(lambda: fleet.is_host_ready("first") and fleet.is_host_ready("second"), "both serve")
    fleet.set_endpoints("first", "second")
    fleet.create_vm("web", "first")
    fleet.create_vm("db", "second")
    backup = None if is_empty else fleet.save_backup()

    move_vm(fleet, "web", "second")
    upgrade_host(fleet, "first")
    fleet.set_endpoints("first")
    move_vm(fleet, "db", "first")
    assert_recovery(fleet, backup, {"web": "second", "db": "first"})

    move_vm(fleet, "web", "first")
    upgrade_host(fleet, "second")
    move_vm(fleet, "db", "second")
    assert_recovery(fleet, backup, {"web": "first", "db": "second"})
    repeat_until_success(fleet, "vm", "create", "new", "--host", "second", "--memory", "1MiB")
