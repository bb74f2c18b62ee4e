"""`cutover rollout` on local clusters. The simulator's tests cover the policy's other cases."""

import collections
import json
import os
import signal

import pytest

from harness import MEBIBYTE, TIMEOUT_SECONDS, fill_memory, open_channel, read_memory, wait_until
from native_harness import create_native_vm, list_runners, needs_x86_64

HOSTS = ["r0h0", "r0h1", "r1h0", "r1h1"]


class PatchedCluster:
    """Four hosts whose maintenance program logs each run, and then runs the file HOST.sh."""

    def __init__(self, start_cluster, directory):
        self.directory = directory
        program = directory / "patch"
        program.write_text(f'#!/bin/sh\ncd "{directory}"\necho "$1" >>log\n'
                           'if [ -e "$1.sh" ]; then . "./$1.sh"; fi\n')
        program.chmod(0o755)
        (directory / "log").touch()
        self.cluster = start_cluster("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1,
                                     "--host-memory", "16MiB", "--maintenance-command", program)

    def set_script(self, host, text):
        (self.directory / f"{host}.sh").write_text(text)

    def list_runs(self):
        return sorted((self.directory / "log").read_text().split())

    def create_vms(self, count):
        for host in HOSTS:
            for index in range(count):
                self.cluster.create_vm(f"{host}-{index}", host, "2MiB")

    def get_states(self):
        return get_host_states(self.cluster.run_json("rollout", "status"))


def get_host_states(status):
    return {host["name"]: host["state"] for host in status["hosts"]}


@pytest.fixture
def fleet(start_cluster, tmp_path):
    return PatchedCluster(start_cluster, tmp_path)


def test_rollout_patches_each_host_once_and_outlives_its_command(fleet, tmp_path):
    cluster = fleet.cluster
    fleet.create_vms(2)
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r1h0")
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    contents = fill_memory(web, 1)
    dry_run = ("rollout", "start", "--dry-run", "--reboot-time", "1m", "--soak", "30s")
    wait_until(lambda: cluster.run_json(*dry_run)["min_free_bytes"] == (48 - 18) * MEBIBYTE,
               "the hosts have published their VMs")
    plan = cluster.run_json(*dry_run)
    assert sorted(host["name"] for host in plan["hosts"]) == HOSTS
    assert plan["estimated_seconds"] == pytest.approx(270, abs=1)
    assert "no rollout" in cluster.run("rollout", "status", expected_status=2).stderr

    command = cluster.spawn("rollout", "start", "--soak", "200ms")
    wait_until(fleet.list_runs, "the canary is being patched")
    command.kill()
    status = cluster.run_json("rollout", "start")
    assert (status["id"], status["state"], status["lost_vms"]) == (1, "completed", [])
    assert get_host_states(status) == dict.fromkeys(HOSTS, "patched")
    assert fleet.list_runs() == HOSTS
    assert {host["state"] for host in cluster.get_hosts().values()} == {"ready"}
    disk.call("notify", port=disk_port)
    assert web_port in web.call("take_pending", timeout_ms=5000)["ports"]
    assert read_memory(web, len(contents)) == contents
    assert cluster.read_metrics("r0h0")['cutover_rollout_host_state{state="patched"}'] == 1

    report = cluster.run_json("rollout", "report", "--html", tmp_path / "night.html")
    moves = collections.Counter({vm["name"]: vm["moves"] for vm in report["vms"]})
    assert moves["web"] == [attempt["outcome"] for attempt in cluster.run_json(
        "vm", "history", "web")].count("completed")
    assert (len(moves), moves.total()) == (10, report["total"]["moves"])
    assert "Timeline by host" in (tmp_path / "night.html").read_text()
    assert cluster.run_json("rollout", "start", "--detach") == {"id": 2, "was_joined": False}
    assert cluster.run_json("rollout", "cancel")["state"] == "cancelled"


def test_bad_and_hanging_commands_fail_their_hosts_and_a_repeat_tries_only_those(fleet):
    fleet.create_vms(1)
    fleet.set_script("r0h1", r"printf 'no space \377left\n'; exit 3")
    fleet.set_script("r1h1", "echo waiting for the lock; sleep 1000")
    arguments = ("rollout", "start", "--canary", 0, "--max-unavailable", 3)
    status = fleet.cluster.run_json(*arguments, "--reboot-timeout", "10s", expected_status=1)
    details = {host["name"]: host["detail"] for host in status["hosts"]
               if host["state"] == "failed"}
    assert sorted(details) == ["r0h1", "r1h1"]
    assert "no space ?left" in details["r0h1"] and "exited with 3" in details["r0h1"]
    assert "was killed after 10 s: waiting for the lock" in details["r1h1"]
    assert {vm["state"] for vm in fleet.cluster.run_json("vm", "list")} == {"running"}

    for host in details:
        fleet.set_script(host, "")
    assert fleet.cluster.run_json(*arguments, "--reboot-timeout", "5m")["id"] == 1
    assert fleet.list_runs() == sorted([*HOSTS, *details])


def test_rollout_skips_a_host_that_is_off_and_keeps_a_cordon(fleet):
    fleet.cluster.kill("r0h1")
    fleet.cluster.run("host", "cordon", "r1h0")
    result = fleet.cluster.run("rollout", "start", "--soak", 0, "--json", expected_status=1)
    assert get_host_states(json.loads(result.stdout)) == {
        **dict.fromkeys(HOSTS, "patched"), "r0h1": "skipped"}
    assert "has not patched r0h1" in result.stderr
    hosts = fleet.cluster.get_hosts()
    assert [name for name in hosts if hosts[name]["cordoned"]] == ["r1h0"]


def test_restart_of_the_daemon_is_no_reboot_and_etcd_may_restart(fleet):
    fleet.set_script("r0h0", "while [ ! -e done ]; do sleep 0.05; done")
    command = fleet.cluster.spawn("rollout", "start", "r0h0")
    wait_until(fleet.list_runs, "r0h0 is being patched")
    fleet.cluster.run("cluster", "restart", "r0h0")
    fleet.cluster.send_signal("etcd0", signal.SIGKILL)
    fleet.cluster.run("cluster", "restart", "etcd0")
    wait_until(lambda: fleet.cluster.run("vm", "list", expected_status=None).returncode == 0,
               "the directory is open")
    assert fleet.get_states() == {"r0h0": "patching"}
    (fleet.directory / "done").touch()
    wait_until(lambda: command.poll() is not None, "the command has ended")
    assert (command.returncode, fleet.list_runs()) == (0, ["r0h0"])


def test_failed_health_check_stops_the_rollout_until_it_is_resumed(fleet):
    for host in HOSTS:
        with (fleet.cluster.get_node_directory(host) / "maintenance.toml").open("a") as config:
            config.write(f'health_command = ["/bin/ls", "{fleet.directory}/healthy"]\n')
    status = fleet.cluster.run_json("rollout", "start", "--soak", 0, expected_status=1)
    assert status["state"] == "stopped" and "No such file" in status["detail"]
    fleet.cluster.run("rollout", "start", expected_status=1)
    assert len(fleet.list_runs()) == 1
    (fleet.directory / "healthy").touch()
    fleet.cluster.run("rollout", "resume", "--max-unavailable", 2)
    wait_until(lambda: set(fleet.get_states().values()) == {"patched"}, "every host is patched")
    assert fleet.list_runs() == HOSTS


@needs_x86_64
def test_guest_that_crashes_on_the_canary_stops_the_rollout(cluster):
    create_native_vm(cluster, "counter", "counter", 1_000_000)
    command = cluster.spawn("rollout", "start", "--soak", "1h")
    wait_until(lambda: "1/4 hosts patched" in cluster.run(
        "rollout", "status", expected_status=None).stdout, "the canary is patched")
    [canary] = [host["name"] for host in cluster.run_json("rollout", "status")["hosts"]
                if host["canary"]]
    wait_until(lambda: {"host": canary, "state": "running"}.items()
               <= cluster.get_vm("counter").items(), "counter runs on the canary")
    for runner in list_runners(cluster, canary):
        os.kill(runner, signal.SIGKILL)
    assert command.wait(TIMEOUT_SECONDS) == 1
    assert f"canary {canary} failed: VM counter has crashed on it" in command.stderr.read()


@pytest.mark.parametrize("arguments, expected_text", [
    ("rollout start r9h9", "r9h9"),
    ("rollout start --rack 7", "rack 7"),
    ("rollout start --max-unavailable 0", "--max-unavailable"),
    ("rollout start --reboot-timeout 0", "--reboot-timeout"),
    ("rollout start --reboot-time 1m", "--dry-run"),
    ("rollout pause", "no rollout"),
    ("cluster up --maintenance-command /etc/passwd", "not an executable"),
])
def test_bad_input_is_refused(shared_cluster, arguments, expected_text):
    assert expected_text in shared_cluster.run(*arguments.split(), expected_status=2).stderr
