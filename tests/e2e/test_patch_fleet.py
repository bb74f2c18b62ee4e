"""patch_fleet.py, which reboots a rollout's hosts from the operator's machine."""

import argparse
import importlib
import os
import re
import signal
import sys

import pytest

from drain_harness import select_endpoint
from harness import (CUTOVER, SOURCE_DIRECTORY, TIMEOUT_SECONDS, are_all_threads_stopped,
                     fill_memory, read_memory, wait_until)

EXAMPLE_DIRECTORY = SOURCE_DIRECTORY / "clients/python/examples"


def start_patch(library_directory, cluster, *reboot_command, options=()):
    return cluster.spawn(
        EXAMPLE_DIRECTORY / "patch_fleet.py", *(options or ("--cluster", cluster.directory)),
        "--", *(reboot_command or (CUTOVER, "cluster", "restart")), program=sys.executable,
        environment={"PYTHONPATH": os.fspath(library_directory)})


def start_faulty_patch(library_directory, cluster, fault):
    """The shell command `fault` precedes the second reboot. $first is the host of the first."""
    log = cluster.directory / "reboots"
    return start_patch(
        library_directory, cluster, "sh", "-c",
        f'echo $0 >>{log}; first=$(head -n 1 {log}); if [ $(wc -l <{log}) = 2 ]; then {fault}; fi; '
        f"{CUTOVER} cluster restart $0")


def list_reboots(cluster):
    return (cluster.directory / "reboots").read_text().split()


def test_patch_covers_hosts_without_a_rack_and_keeps_memory(library_directory, cluster):
    config = cluster.get_node_directory("r1h0") / "config.toml"
    config.write_text(re.sub(r"(?m)^rack = \d+\n", "", config.read_text()))
    cluster.run("cluster", "restart", "r1h0")
    old_hosts = cluster.get_hosts()
    assert old_hosts["r1h0"]["rack"] is None
    guests = [cluster.create_guest(f"vm-{host}", host) for host in old_hosts]
    contents = [fill_memory(guest, 1) for guest in guests]

    patch = start_patch(library_directory, cluster)
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()
    for name, host in cluster.get_hosts().items():
        assert host["state"] == "ready" and host["incarnation"] > old_hosts[name]["incarnation"]
    assert [read_memory(guest, len(contents[0])) for guest in guests] == contents


def test_patch_outlasts_an_outage_of_its_only_endpoint(library_directory, cluster, tmp_path):
    select_endpoint(cluster, cluster.get_addresses("r0h0")["api_address"], tmp_path)
    pid = cluster.get_pid("r0h0")
    patch = start_patch(
        library_directory, cluster, "sh", "-c",
        f"{CUTOVER} cluster restart $0 && mkdir {tmp_path}/once && kill -STOP {pid}; true",
        options=("--cluster", tmp_path, "--rack", 1))
    wait_until(lambda: are_all_threads_stopped(pid), "the endpoint has stopped")
    wait_until(lambda: "1/2 hosts patched" in cluster.run("rollout", "status").stdout,
               "the first host is patched")
    cluster.send_signal("r0h0", signal.SIGCONT)
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()


def test_patch_stops_once_a_patched_host_restarts_again(library_directory, cluster):
    patch = start_faulty_patch(library_directory, cluster, f"{CUTOVER} cluster restart $first")
    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert f"{list_reboots(cluster)[0]} failed: it restarted again" in patch.stderr.read()
    assert len(list_reboots(cluster)) == 2


def test_patch_stops_at_a_source_that_restarts_with_vms(library_directory, cluster):
    cluster.limit_bandwidth("r0h0", "64KiB/s")
    fill_memory(cluster.create_guest("web", "r0h0", "8MiB"), 8)
    patch = start_patch(library_directory, cluster)
    wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
    cluster.run("cluster", "restart", "r0h0")

    assert patch.wait(TIMEOUT_SECONDS) == 1
    assert "lost 1 VMs: web" in patch.stderr.read() and "r0h0" not in patch.stdout.read()


def test_repeated_patch_continues_and_removes_only_its_own_cordons(library_directory, cluster):
    cluster.run("host", "cordon", "r0h1")
    assert start_faulty_patch(library_directory, cluster, "exit 7").wait(TIMEOUT_SECONDS) == 1
    patch = start_faulty_patch(library_directory, cluster, "exit 7")
    assert patch.wait(TIMEOUT_SECONDS) == 0, patch.stderr.read()
    hosts = cluster.get_hosts()
    assert [name for name in hosts if hosts[name]["cordoned"]] == ["r0h1"]
    assert sorted(list_reboots(cluster)) == sorted([*hosts, list_reboots(cluster)[1]])


def test_patch_uncordons_no_host_whose_reboot_is_still_to_come(library_directory, cluster):
    patch = start_patch(library_directory, cluster, "true")
    assert patch.wait(TIMEOUT_SECONDS) == 1
    host = patch.stdout.read().split()[-1]
    assert f"returned before {host} had restarted" in patch.stderr.read()
    wait_until(lambda: "1 skipped" in cluster.run("rollout", "status").stdout, "it is skipped")
    cluster.run("cluster", "restart", host)
    assert cluster.get_hosts()[host]["cordoned"]


@pytest.mark.usefixtures("api")
def test_patch_reboots_no_host_that_answers_with_a_vm(cluster, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "r0h0")
    arguments = argparse.Namespace(cluster=cluster.directory, restart_only=True,
                                   reboot_command=["sh", "-c", f"touch {tmp_path}/$0"])

    assert not importlib.import_module("patch_fleet").reboot_host("r0h0", arguments)
    assert not (tmp_path / "r0h0").exists()


@pytest.mark.usefixtures("api")
def test_patch_takes_only_a_new_boot_id_as_proof_of_a_remote_reboot(cluster, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    patch_fleet = importlib.import_module("patch_fleet")
    monkeypatch.setattr(patch_fleet, "is_local", lambda client: False)

    def run_patch(subcommand, timeout_seconds):
        monkeypatch.setattr(sys, "argv", list(map(str, [
            "patch_fleet.py", "--cluster", cluster.directory, "--rack", 1, "--reboot-timeout",
            timeout_seconds, "--", CUTOVER, "cluster", subcommand,
            "--cluster", cluster.directory])))
        patch_fleet.main()

    with pytest.raises(SystemExit, match="did not reboot"):
        run_patch("restart", 3)
    assert [host["cordoned"] for host in cluster.get_hosts().values()].count(True) == 1
    run_patch("patch", TIMEOUT_SECONDS)
    assert {host["state"] for host in cluster.get_hosts().values()} == {"ready"}
