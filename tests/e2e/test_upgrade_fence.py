"""`host fence` in a fleet of two versions. test_upgrade.py describes the variables."""

import os
import signal
import sys
from pathlib import Path

import pytest

from harness import CUTOVER, TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from test_upgrade import RELEASED_BIN_VARIABLES, pytestmark  # noqa: F401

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


@pytest.fixture
def client_library(library_directory, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(library_directory))


@pytest.mark.usefixtures("client_library")
@run_in_namespace
def test_fence_is_served_by_the_newest_version(fleet):
    start_mixed_fleet(fleet, "0.4.0", "old")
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
