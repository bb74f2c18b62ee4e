"""A daemon starts, or has restarted, while a VM's owner cannot reach the restored etcd."""

import time

from known_issues import assert_promise
from partition_harness import run_in_namespace
from restore_harness import REPAIR_SECONDS, LateRepair, list_lost_vms, poll_until


@run_in_namespace
def test_restart_of_previous_host_does_not_make_a_live_vm_lost(fleet):
    repair = LateRepair(fleet, is_new_host_in_backup=True)
    fleet.start_hosts("old")
    repair.restore_without_new_host()
    poll_until(lambda: list_lost_vms(fleet), REPAIR_SECONDS)
    repair.assert_vm_survives()


@run_in_namespace
def test_duplicate_daemon_does_not_fence_a_live_host(fleet):
    repair = LateRepair(fleet, is_new_host_in_backup=False)
    fleet.start_hosts("old")
    repair.restore_without_new_host()
    # An incarnation is a start time in seconds, and only a higher one fences.
    time.sleep(1)
    fleet.start_host("duplicate", name="new")
    poll_until(lambda: fleet.is_host_ready("duplicate"), REPAIR_SECONDS)
    repair.assert_vm_survives()
    assert_promise(not fleet.is_host_ready("duplicate"), "two daemons serve under one name")
