"""`cutover cluster up`, `restart` and `down`."""

import json
import shutil
import signal

import pytest

from harness import CUTOVER, CUTOVERD, TIMEOUT_SECONDS, Cluster, is_running, run_program, wait_until


def list_pids(cluster):
    files = cluster.directory.glob("nodes/*/process.json")
    return [json.loads(file.read_text())["pid"] for file in files]


def test_down_stops_every_process_and_up_starts_an_empty_cluster(cluster):
    cluster.create_vm("web", "r0h0")
    assert "cluster down" in cluster.run("cluster", "up", expected_status=2).stderr
    cluster.send_signal("r1h1", signal.SIGSTOP)
    pids = list_pids(cluster)
    assert len(pids) == 5 and all(map(is_running, pids))

    cluster.run("cluster", "down")
    assert not any(map(is_running, pids))
    cluster.run("cluster", "down")
    assert "not running" in cluster.run("cluster", "restart", "r0h0", expected_status=1).stderr

    result = cluster.run_json("cluster", "up", "--racks", 1, "--hosts-per-rack", 1)
    assert result["hosts"] == ["r0h0"] and len(result["etcd_endpoints"]) == 3
    assert cluster.run_json("vm", "list") == []


def test_up_names_the_package_of_a_missing_etcd(tmp_path):
    # The build's own directory may hold a link to etcd.
    program = shutil.copy(CUTOVER, tmp_path)
    result = run_program([program, "cluster", "up", "--cluster", tmp_path / "cluster"], 1, "",
                         {"PATH": str(tmp_path)})
    assert "install the package etcd-server" in result.stderr


def test_hosts_restart_concurrently(cluster):
    old_hosts = cluster.get_hosts()
    restarts = [cluster.spawn("cluster", "restart", name) for name in old_hosts]
    assert [restart.wait(TIMEOUT_SECONDS) for restart in restarts] == [0] * 4
    for name, host in cluster.get_hosts().items():
        assert host["state"] == "ready" and host["pid"] != old_hosts[name]["pid"]
    assert "r9h9" in cluster.run("cluster", "restart", "r9h9", expected_status=2).stderr


def test_interrupted_up_leaves_no_process(tmp_path):
    with Cluster(tmp_path) as cluster:
        up = cluster.spawn("cluster", "up", "--racks", 10, "--hosts-per-rack", 10)
        wait_until(lambda: list_pids(cluster), "a node has started")
        up.send_signal(signal.SIGTERM)
        assert up.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
        assert not any(map(is_running, list_pids(cluster)))


@pytest.mark.parametrize("arguments", [
    ("--racks", 0), ("--racks", -1), ("--racks", 4000, "--hosts-per-rack", 4000),
    ("--host-memory", "much"), ("--host-memory", 0), ("--directory-members", 2)])
def test_up_refuses_bad_flags(tmp_path, arguments):
    with Cluster(tmp_path) as cluster:
        assert arguments[0] in cluster.run("cluster", "up", *arguments, expected_status=2).stderr
    assert not any(tmp_path.iterdir())


def test_commands_leave_a_directory_of_other_files_alone(tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    with Cluster(tmp_path) as cluster:
        for command in (("up",), ("down",), ("restart", "r0h0")):
            assert str(tmp_path) in cluster.run("cluster", *command, expected_status=2).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


MOCK_ETCD_3_7 = """#!/bin/bash
[[ $1 != --version ]] || exec echo "etcd Version: 3.7.0"
[[ $* != *--experimental-* && $* == *--peer-skip-client-san-verification* ]] || exit 2
exec {etcd} "${{@/#--peer-skip-client-san-verification/--pre-vote}}"
"""


def test_up_passes_no_experimental_flag_to_etcd_3_7(tmp_path):
    for program in (CUTOVER, CUTOVERD):
        shutil.copy(program, tmp_path)
    (tmp_path / "etcd").write_text(MOCK_ETCD_3_7.format(etcd=shutil.which("etcd")))
    (tmp_path / "etcd").chmod(0o755)
    with Cluster(tmp_path / "cluster") as cluster:
        run_program([tmp_path / "cutover", "cluster", "up", "--racks", 1, "--hosts-per-rack", 1,
                     "--directory-members", 1], environment=cluster.environment)
        assert list(cluster.get_hosts()) == ["r0h0"]
