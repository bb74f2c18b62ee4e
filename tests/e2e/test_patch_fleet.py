"""patch_fleet.py with endpoints that reboot, hosts that have no rack, bad patches and cordons."""

import argparse
import importlib
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from drain_harness import select_endpoint
from harness import CUTOVER, TIMEOUT_SECONDS, fill_memory, wait_until
from test_python_client import CLIENT_DIRECTORY, start_patch


@pytest.mark.parametrize("is_stopped_before_order", [True, False])
def test_reboot_outlasts_an_outage_of_every_endpoint(
        api, cluster, monkeypatch, tmp_path, is_stopped_before_order):
    errors = []

    class RecordingClient(api.Client):
        def list_hosts(self, *arguments):
            try:
                return super().list_hosts(*arguments)
            except api.CutoverError as error:
                errors.append(error)
                raise

    monkeypatch.syspath_prepend(CLIENT_DIRECTORY / "examples")
    patch_fleet = importlib.import_module("patch_fleet")
    monkeypatch.setattr(patch_fleet, "Client", RecordingClient)
    monkeypatch.setattr(patch_fleet, "HOST_TIMEOUT_SECONDS", 2)
    cluster.run("drain", "r0h1")
    old_incarnation = cluster.get_hosts()["r0h1"]["incarnation"]
    select_endpoint(cluster, cluster.get_addresses("r0h0")["api_address"], tmp_path)
    command = f"{CUTOVER} cluster restart --cluster {cluster.directory} $0"
    if is_stopped_before_order:
        cluster.send_signal("r0h0", signal.SIGSTOP)
    else:
        command += f" && kill -STOP {cluster.get_pid('r0h0')}"
    arguments = argparse.Namespace(cluster=tmp_path, restart_only=True,
                                   reboot_timeout=TIMEOUT_SECONDS,
                                   reboot_command=["sh", "-c", command])

    with ThreadPoolExecutor() as executor:
        reboot = executor.submit(patch_fleet.reboot_host, "r0h1", arguments)
        wait_until(lambda: errors, "list_hosts has timed out")
        cluster.send_signal("r0h0", signal.SIGCONT)
        reboot.result()
    assert cluster.get_hosts()["r0h1"]["incarnation"] > old_incarnation


def test_hosts_without_a_rack_are_patched(library_directory, start_cluster):
    cluster = start_cluster("--racks", 3, "--hosts-per-rack", 1, "--directory-members", 1)
    for host in ("r1h0", "r2h0"):
        config = cluster.get_node_directory(host) / "config.toml"
        text, match_count = re.subn(r"(?m)^rack = \d+\n", "", config.read_text())
        assert match_count == 1
        config.write_text(text)
        cluster.run("cluster", "restart", host)
    cluster.create_vm("web", "r2h0")
    old_hosts = cluster.get_hosts()

    patch = start_patch(library_directory, cluster)
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()
    for name, host in cluster.get_hosts().items():
        assert host["state"] == "ready" and host["incarnation"] > old_hosts[name]["incarnation"]
    assert cluster.get_vm("web")["state"] == "running"


def start_faulty_patch(library_directory, cluster, faulty_host, fault):
    """The shell command `fault` precedes the reboot of `faulty_host`."""
    return start_patch(library_directory, cluster, "sh", "-c",
                       f'if [ $0 = {faulty_host} ]; then {fault}; fi; {CUTOVER} cluster restart $0')


@pytest.mark.parametrize("fault, expected_error", [
    (f"{CUTOVER} cluster restart r0h0", "patched host r0h0 has restarted again"),
    ("kill -KILL $(grep -Po '\"pid\": ?\\K\\d+' $CUTOVER_CLUSTER/nodes/r0h0/process.json)",
     "patched host r0h0 does not answer"),
    (f"{CUTOVER} cluster restart r2h0", "1 VMs were lost or crashed during the patch: web"),
], ids=["restart", "death", "loss"])
def test_patch_stops_before_the_next_rack(library_directory, start_cluster, fault, expected_error):
    cluster = start_cluster("--racks", 4, "--hosts-per-rack", 1, "--directory-members", 1)
    cluster.create_vm("web", "r2h0")
    old_incarnation = cluster.get_hosts()["r3h0"]["incarnation"]

    patch = start_faulty_patch(library_directory, cluster, "r1h0", fault)
    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert expected_error in patch.stderr.read() and "rack 2" not in patch.stdout.read()
    assert cluster.run_json("host", "list", "r3h0")[0]["incarnation"] == old_incarnation


def test_restart_of_a_patched_host_cancels_the_drain(library_directory, start_cluster):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 1, "--directory-members", 1)
    cluster.limit_bandwidth("r1h0", "64KiB/s")
    fill_memory(cluster.create_guest("web", "r1h0", "8MiB"), 8)
    patch = start_patch(library_directory, cluster)
    wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
    cluster.run("cluster", "restart", "r0h0")

    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert "patched host r0h0 has restarted again" in patch.stderr.read()
    assert cluster.run_json("drain", "list")[-1]["state"] == "cancelled"
    assert cluster.get_vm("web")["host"] == "r1h0"


@pytest.mark.parametrize("command", [("host", "cordon"), ("drain",)])
def test_repeated_patch_removes_only_its_own_cordons(library_directory, cluster, command):
    cluster.create_vm("web", "r1h0")
    cluster.run(*command, "r0h1")
    old_incarnation = cluster.get_hosts()["r0h1"]["incarnation"]
    assert start_patch(library_directory, cluster, "false").wait(TIMEOUT_SECONDS) == 1
    assert cluster.get_hosts()["r0h0"]["cordoned"]

    patch = start_patch(library_directory, cluster)
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()
    hosts = cluster.get_hosts()
    assert [name for name, host in hosts.items() if host["cordoned"]] == ["r0h1"]
    assert hosts["r0h1"]["incarnation"] > old_incarnation and hosts["r0h1"]["vm_count"] == 0
