"""A restore forgets the drains and fences since its backup."""

import time

from harness import wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from restore_harness import (REPAIR_SECONDS, LateRepair, list_vms, poll_until, repeat_until_success,
                             try_command)


@run_in_namespace
def test_host_stays_safe_to_reboot_after_a_restore(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first", "second")
    fleet.create_vm("web", "first")
    fleet.run("drain", "first")
    backup = fleet.save_backup()
    fleet.kill("first")
    fleet.start_hosts("first")
    fleet.run("host", "uncordon", "first")
    fleet.run("drain", "second")
    assert fleet.get_hosts()["second"]["safe_to_reboot"]

    fleet.restore_etcd(backup)
    time.sleep(REPAIR_SECONDS)
    fleet.kill("second")
    fleet.start_hosts("second")
    wait_until(lambda: list_vms(fleet), "the directory is available")
    state = fleet.describe_vm("web")
    assert_promise(state == "running on first", f"after the reboot of second, web is {state}")


@run_in_namespace
def test_repeated_fence_does_not_make_a_live_vm_lost(fleet):
    repair = LateRepair(fleet, is_new_host_in_backup=False)
    repeat_until_success(fleet, "host", "fence", "old")
    repair.restore_without_new_host()
    time.sleep(REPAIR_SECONDS)
    poll_until(lambda: try_command(fleet, "host", "fence", "old"), 10)
    repair.assert_vm_survives()
