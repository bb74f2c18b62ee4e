"""A released daemon starts under a live host's name. test_upgrade.py describes the variables."""

import os
from pathlib import Path

from harness import wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from restore_harness import poll_until, repeat_until_success
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401
from test_upgrade_restore import upgrade_host


@run_in_namespace
def test_released_daemon_does_not_fence_an_upgraded_host(fleet):
    program = Path(os.environ[RELEASED_BIN_VARIABLES["0.5.0"]], "cutoverd")
    fleet.start_etcd()
    hosts = ("live", "other")
    for host in hosts:
        fleet.start_host(host, program=program)
    wait_until(lambda: all(map(fleet.is_host_ready, hosts)), "the hosts serve")
    fleet.set_endpoints(*hosts)
    backup = fleet.save_backup()
    upgrade_host(fleet, "live")
    repeat_until_success(fleet, "vm", "create", "web", "--host", "live", "--memory", "1MiB")
    fleet.restore_etcd(backup)
    fleet.start_host("duplicate", name="live", program=program)
    assert_promise(not poll_until(lambda: fleet.get_exit_status("live") is not None, 30),
                   "the live host has exited")
    assert not fleet.is_host_ready("duplicate")
    fleet.wait_for_vm("web", "running on live")
