"""What commands answer while a restored directory waits for a host."""

import importlib
import json
import time

import pytest

from harness import wait_until
from partition_harness import run_in_namespace
from restore_harness import list_vms, repeat_until_success

MIN_RECOVERY_SECONDS = 8


def restore_without_owner(fleet, has_backup):
    """Restore etcd while "owner", which runs "web", is cut off from it. Return the healer."""
    fleet.start_etcd()
    fleet.start_hosts("other", "owner")
    fleet.set_endpoints("other")
    fleet.create_vm("web", "owner")
    # The channel makes "other" name "owner".
    fleet.create_guest("peer", "other").call("allocate_port", remote="web")
    backup = fleet.save_backup() if has_backup else None
    heal = fleet.cut_off_from_etcd("owner")
    fleet.restore_etcd(backup)
    fleet.wait_for_vm("peer", "running on other")
    return heal


def assert_recovering(fleet, *arguments):
    result = fleet.run(*arguments, expected_status=1)
    assert "is recovering" in result.stderr
    return result


@run_in_namespace
def test_empty_directory_denies_no_live_vm(fleet):
    heal = restore_without_owner(fleet, has_backup=False)
    assert_recovering(fleet, "vm", "destroy", "web")
    assert_recovering(fleet, "drain", "--rack", 0)

    heal()
    repeat_until_success(fleet, "vm", "destroy", "web")
    assert fleet.count_vms("owner", "resident") == 0


@run_in_namespace
def test_list_succeeds_only_once_the_directory_is_open(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "owner")
    fleet.set_endpoints("other")
    fleet.stop_etcd()
    fleet.replace_etcd_data(None)
    start_time = time.monotonic()
    fleet.start_etcd()
    repeat_until_success(fleet, "vm", "list")
    # Until then, a host that has no record yet may hold VMs.
    assert time.monotonic() - start_time >= MIN_RECOVERY_SECONDS


@pytest.mark.usefixtures("client_library")
@run_in_namespace
def test_unclaimed_vm_is_unknown_until_its_host_reports(fleet):
    heal = restore_without_owner(fleet, has_backup=True)
    assert fleet.describe_vm("web") == "unknown on owner"
    listing = assert_recovering(fleet, "vm", "list", "--json")
    assert "waits for owner" in listing.stderr
    assert [vm["state"] for vm in json.loads(listing.stdout)] == ["running", "unknown"]
    api = importlib.import_module("cutover_client")
    with api.Client(fleet.directory, timeout_seconds=2) as client:
        assert client.get_vm("web").state == "unknown"
        assert [vm.name for vm in client.list_vms(states=["unknown"])] == ["web"]
        with pytest.raises(api.CutoverError, match="waits for owner"):
            client.list_vms()
        with pytest.raises(api.CutoverError, match="has not reported"):
            client.cordon_hosts(["owner"])
        client.cordon_hosts(["other"])

    heal()
    wait_until(lambda: [vm["state"] for vm in list_vms(fleet)] == ["running"] * 2, "both VMs run")


@run_in_namespace
def test_fence_in_a_backup_does_not_cover_a_restarted_host(fleet):
    fleet.start_etcd()
    fleet.start_hosts("other", "restarted", "dead")
    fleet.kill("restarted")
    fleet.run("host", "fence", "restarted")
    backup = fleet.save_backup()
    fleet.start_hosts("restarted")
    # A new process knows no incarnation but its own, and the dead host holds up the opening.
    fleet.kill("dead")
    fleet.kill("other")
    fleet.cut_off_from_etcd("restarted")
    fleet.restore_etcd(backup)
    fleet.start_hosts("other")
    fleet.set_endpoints("other")

    assert fleet.get_hosts()["restarted"]["state"] != "fenced"
    fleet.run("host", "fence", "restarted", expected_status=1)
    fleet.run("host", "fence", "dead")
    assert fleet.get_hosts()["dead"]["state"] == "fenced"
