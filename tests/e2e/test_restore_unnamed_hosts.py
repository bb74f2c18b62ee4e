"""A live host is silent throughout a recovery, and no record or other host names it."""

import time

from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from restore_harness import REPAIR_SECONDS, poll_until


@expect_violation("After a restore, a second daemon fences a live host of its name, whose VMs are "
                  "lost, if that host is cut off from etcd for 8 s and no other host knows it.")
@run_in_namespace
def test_duplicate_daemon_does_not_fence_a_host_that_nobody_names(fleet):
    fleet.start_etcd()
    backup = fleet.save_backup()
    fleet.start_hosts("live")
    fleet.create_vm("web", "live")
    heal_live_host = fleet.cut_off_from_etcd("live")
    fleet.restore_etcd(backup)
    # An incarnation is a start time in seconds, and only a higher one fences.
    time.sleep(1)
    fleet.start_host("duplicate", name="live")
    poll_until(lambda: fleet.is_host_ready("duplicate"), REPAIR_SECONDS)

    heal_live_host()
    assert_promise(not poll_until(lambda: fleet.get_exit_status("live") is not None, 20),
                   "the live host exited, though no operator fenced it")
    assert fleet.list_running_hosts("live")
