"""A source is still sealed for a VM that moved on and was destroyed before a restore of etcd."""

import pytest

from harness import wait_until
from partition_harness import Fleet, run_in_namespace
from restore_harness import commit_without_source, move_vm, repeat_until_success


@pytest.mark.parametrize("has_backup", [True, False])
@run_in_namespace
def test_source_frees_its_copy_of_a_vm_that_returned_to_the_destination(fleet, has_backup):
    handoff, backup = commit_without_source(fleet, Fleet.save_backup)
    fleet.set_endpoints("other")
    move_vm(fleet, "web", "other")
    move_vm(fleet, "web", "destination")
    fleet.run("vm", "destroy", "web")
    fleet.stop_etcd()
    fleet.replace_etcd_data(backup if has_backup else None)
    handoff.heal_etcd_link()
    fleet.start_etcd()
    fleet.wait_for_vm("web", "suspended on source")

    handoff.heal_host_links()
    wait_until(lambda: fleet.count_vms("source", "sealed") == 0, "source frees its copy")
    assert not fleet.list_running_hosts("source", "destination")
    wait_until(lambda: fleet.describe_vm("web").startswith("lost"), "web is lost")
    repeat_until_success(fleet, "drain", "source")
    repeat_until_success(fleet, "vm", "destroy", "web")
    fleet.create_vm("web", "destination")
