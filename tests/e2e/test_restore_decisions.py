"""An operator ends a handoff of which one side and the witness died around a restore of etcd."""

import pytest

from harness import wait_until
from partition_harness import Fleet, run_in_namespace
from restore_harness import repeat_until_success, restore_without_destination, try_command


@pytest.mark.parametrize("is_empty", [False, True])
@run_in_namespace
def test_destroy_frees_the_surviving_copy(fleet, is_empty):
    restore_without_destination(fleet, (lambda _: None) if is_empty else Fleet.save_backup)
    fleet.wait_for_vm("web", "suspended on source")
    fleet.kill("other")
    repeat_until_success(fleet, "host", "fence", "other")
    repeat_until_success(fleet, "host", "fence", "destination")
    wait_until(lambda: fleet.run_json("vm", "show", "web").get("needs_decision"),
               "web needs a decision")
    assert fleet.count_vms("source", "sealed") == 1

    assert try_command(fleet, "vm", "destroy", "web")
    wait_until(lambda: fleet.count_vms("source", "sealed", "resident") == 0, "the copy is freed")
    fleet.create_vm("web", "source")
