"""A dead host's replacement waits at its address, and cannot prove that it is dead."""

import sys

import pytest

from harness import CUTOVER, CUTOVERD, TIMEOUT_SECONDS, wait_until
from partition_harness import run_in_namespace

CLIENT_SCRIPT = """
import sys, cutover_client
cutover_client.Client(sys.argv[1]).fence_host("target")
"""
# In another PID namespace, as on another machine, a daemon cannot prove its predecessor dead.
OTHER_MACHINE_COMMAND = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]


@pytest.mark.usefixtures("client_library")
@pytest.mark.parametrize("client", ["cli", "python"])
@run_in_namespace
def test_replacement_does_not_block_the_fence_that_it_waits_for(fleet, client):
    fleet.start_etcd()
    fleet.start_hosts("other", "target")
    fleet.set_endpoints("other")
    fleet.kill("target")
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
    assert process.returncode == 0, error
    wait_until(lambda: fleet.is_host_ready("target"), "the replacement serves")
