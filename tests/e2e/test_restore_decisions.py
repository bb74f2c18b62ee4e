"""An operator decides a handoff of which one side died before a restore of etcd."""

from harness import wait_until
from partition_harness import Fleet, run_in_namespace
from restore_harness import (assert_success, repeat_until_success, restore_without_destination,
                             try_command)

RESUME_ARGUMENTS = ("vm", "resume", "web", "--accept-data-loss")


def suspend_on_source(fleet, save_backup):
    restore_without_destination(fleet, save_backup)
    fleet.wait_for_vm("web", "suspended on source")
    assert not try_command(fleet, *RESUME_ARGUMENTS), "the destination is not fenced yet"
    repeat_until_success(fleet, "host", "fence", "destination")
    wait_until(lambda: fleet.run_json("vm", "show", "web").get("needs_decision"),
               "web needs a decision")
    assert fleet.count_vms("source", "sealed") == 1


@run_in_namespace
def test_resume_runs_the_surviving_copy(fleet):
    suspend_on_source(fleet, Fleet.save_backup)
    assert not try_command(fleet, "vm", "resume", "web")
    for _ in range(2):
        assert try_command(fleet, *RESUME_ARGUMENTS)
    fleet.wait_for_vm("web", "running on source")
    web = fleet.open_guest("web")
    web.send("read_memory", address=0, length=1)
    assert_success(web)


@run_in_namespace
def test_destroy_frees_the_surviving_copy(fleet):
    suspend_on_source(fleet, lambda _: None)
    assert try_command(fleet, "vm", "destroy", "web")
    wait_until(lambda: fleet.count_vms("source", "sealed", "resident") == 0, "the copy is freed")
    fleet.create_vm("web", "source")
