"""`host fence` in a fleet of two versions. test_upgrade.py describes the variables."""

import json
import os
import signal
import sys
from datetime import datetime
from pathlib import Path

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401

WATCH_ONLY_CHALLENGE_SECONDS = 20
CLIENT_SCRIPT = """
import sys, cutover_client
cutover_client.Client(sys.argv[1]).fence_host("target")
"""


def start_mixed_fleet(fleet, version, old_host):
    fleet.start_etcd()
    program = Path(os.environ[RELEASED_BIN_VARIABLES[version]], "cutoverd")
    fleet.start_host(old_host, program=program)
    fleet.start_hosts(*(host for host in ("new", "target") if host != old_host))
    wait_until(lambda: fleet.is_host_ready(old_host), f"{old_host} serves")


@pytest.mark.usefixtures("client_library")
@pytest.mark.parametrize("silent_host_count", [0, 24])
@run_in_namespace
def test_fence_is_served_by_the_newest_version(fleet, silent_host_count):
    start_mixed_fleet(fleet, "0.4.0", "old")
    # These have the newest version, and their names come first.
    silent_hosts = [f"a{index}" for index in range(silent_host_count)]
    fleet.start_hosts(*silent_hosts)
    for host in silent_hosts:
        fleet.send_signal(host, signal.SIGSTOP)
    fleet.set_endpoints("old")
    fleet.cut_off_from_hosts("target")
    for program, *arguments in ((CUTOVER, "host", "fence", "target"),
                                (sys.executable, "-c", CLIENT_SCRIPT, fleet.directory)):
        error = fleet.spawn(*arguments, program=program).communicate(timeout=TIMEOUT_SECONDS)[1]
        assert_promise("still answers through etcd" in error, f"the fence ended with {error!r}")

    for host in ("new", "target"):
        fleet.kill(host)
    fleet.run("host", "fence", "new", "target")


@run_in_namespace
def test_host_that_does_not_poll_has_time_to_leave_a_paused_member(fleet):
    start_mixed_fleet(fleet, "0.5.0", "target")
    fleet.set_endpoints("new")
    member = fleet.demote_member_of("target")
    fleet.cut_off_from_hosts("target")
    fleet.send_signal(member, signal.SIGSTOP)
    wait_until(lambda: "still answers" in fleet.run("host", "fence", "target",
                                                    expected_status=1).stderr, "target answers")


@run_in_namespace
def test_released_cli_fences_a_dead_host_of_its_version(fleet):
    start_mixed_fleet(fleet, "0.5.0", "target")
    fleet.set_endpoints("new")
    fleet.send_signal("target", signal.SIGSTOP)
    program = Path(os.environ[RELEASED_BIN_VARIABLES["0.5.0"]], "cutover")
    fleet.spawn("host", "fence", "target", program=program).wait(TIMEOUT_SECONDS)

    # A busy machine can miss the CLI's 10 s, so the bound is that of the longer check.
    def list_fence_times():
        lines = map(json.loads, fleet.read_log("new").splitlines())
        return [datetime.fromisoformat(line["time"]) for line in lines
                if line.get("method") == "FenceHost"]

    wait_until(lambda: len(list_fence_times()) >= 2, "the audit log has the fence's result")
    request_time, result_time = list_fence_times()[:2]
    assert (result_time - request_time).total_seconds() < WATCH_ONLY_CHALLENGE_SECONDS
    assert fleet.get_hosts()["target"]["state"] == "fenced"
