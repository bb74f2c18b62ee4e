"""The replacement of a dead host in a fleet of two versions. See test_upgrade.py for variables."""

import sys

import pytest

from harness import CUTOVER, CUTOVERD, TIMEOUT_SECONDS, wait_until
from known_issues import assert_promise, expect_violation
from partition_harness import run_in_namespace
from test_upgrade import pytestmark  # noqa: F401
from test_upgrade_fence import CLIENT_SCRIPT, start_mixed_fleet

# In another PID namespace, as on another machine, a daemon cannot prove its predecessor dead.
OTHER_MACHINE_COMMAND = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]


@pytest.mark.usefixtures("client_library")
@pytest.mark.parametrize("client, version", [
    ("cli", "0.5.0"), ("python", "0.5.0"), pytest.param("cli", "0.4.0", marks=expect_violation(
        "A fence that a 0.4.0 host serves is refused while a replacement waits at the dead host's "
        "address. Stop the replacement, fence, and start it again."))])
@run_in_namespace
def test_replacement_does_not_block_the_fence_that_it_waits_for(fleet, client, version):
    start_mixed_fleet(fleet, version, "old")
    fleet.set_endpoints("old")
    for host in ("new", "target"):
        fleet.kill(host)
    directory = fleet.get_node_directory("target")
    (directory / "ready.json").unlink()
    fleet.start_node("target", [*OTHER_MACHINE_COMMAND, CUTOVERD, "--config",
                                directory / "config.toml"])
    wait_until(lambda: "cutover host fence target" in fleet.read_log("target"),
               "the replacement asks for a fence")

    program, *arguments = ((CUTOVER, "host", "fence", "target") if client == "cli" else
                           (sys.executable, "-c", CLIENT_SCRIPT, fleet.directory))
    process = fleet.spawn(*arguments, program=program)
    error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert_promise("still answers" not in error, error)
    assert process.returncode == 0, error
    wait_until(lambda: fleet.is_host_ready("target"), "the replacement serves")
