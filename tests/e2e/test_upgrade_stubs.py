"""An old host reaches a rebuilt etcd late. test_upgrade.py describes the variables."""

import os
from pathlib import Path

import pytest

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import move_vm, repeat_until_success
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0"])
@run_in_namespace
def test_released_host_replaces_the_stub_that_a_peer_wrote(fleet, version):
    fleet.start_etcd()
    fleet.start_host("old", program=Path(os.environ[RELEASED_BIN_VARIABLES[version]], "cutoverd"))
    fleet.start_hosts("first")
    wait_until(lambda: fleet.is_host_ready("old"), "old serves")
    fleet.set_endpoints("first")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "first", "--memory", "1MiB")
    move_vm(fleet, "web", "old")

    heal_old_host = fleet.cut_off_from_etcd("old")
    fleet.restore_etcd(None)
    wait_until(lambda: fleet.run_etcdctl("get", "--keys-only", "/cutover/hosts/old").stdout,
               "first writes a stub")
    heal_old_host()
    fleet.wait_for_vm("web", "running on old")
    wait_until(lambda: not fleet.read_metric("first", "directory_recovering"), "the opening")
    move_vm(fleet, "web", "first")
