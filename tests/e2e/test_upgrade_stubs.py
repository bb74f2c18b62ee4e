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


def list_stub_through_released_host(fleet):
    """Leave "target", which runs a VM, with only a stub, and a host of 0.5.0 as the endpoint."""
    fleet.start_etcd()
    program = Path(os.environ[RELEASED_BIN_VARIABLES["0.5.0"]], "cutoverd")
    for host in ("old", "target"):
        fleet.start_host(host, program=program)
    fleet.start_hosts("first")
    wait_until(lambda: all(map(fleet.is_host_ready, ("old", "target"))), "the old hosts serve")
    fleet.set_endpoints("first")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "first", "--memory", "1MiB")
    move_vm(fleet, "web", "target")
    fleet.cut_off_from_etcd("target")
    fleet.restore_etcd(None)
    for host in ("first", "old", "target"):
        wait_until(lambda: fleet.run_etcdctl("get", "--keys-only", f"/cutover/hosts/{host}").stdout,
                   f"{host} has a record")
    fleet.set_endpoints("old")
    repeat_until_success(fleet, "host", "list")


@run_in_namespace
def test_fence_of_a_stub_that_a_released_host_lists_is_refused(fleet):
    list_stub_through_released_host(fleet)
    fleet.kill("target")
    result = fleet.run("host", "fence", "target", expected_status=None)
    assert result.returncode != 0
    assert "has the unfenced incarnation" in result.stderr


@run_in_namespace
def test_released_host_does_not_report_a_stub_as_drained(fleet):
    list_stub_through_released_host(fleet)
    result = fleet.run("drain", "target", "--deadline", "10s", expected_status=None)
    assert result.returncode != 0 or fleet.count_vms("target", "resident") == 0
