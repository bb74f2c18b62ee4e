"""The cluster directory and the backup of each release open whole. See stored_fixtures.py."""

import json
import shutil

import pytest

from harness import Cluster, run_program, wait_until
from partition_harness import run_in_namespace
from stored_fixtures import (BACKUP_NAME, CLUSTER_ARGUMENTS, ETCD_DATA_PATH, FENCED_HOST,
                             FIXTURE_DIRECTORY, UNFENCED_HOSTS, read_answers, unpack_fixture)

VERSIONS = ("0.4.0", "0.5.0", "0.6.0")
# The death of the fixture's hosts changes these.
LIVE_KEYS = {"state", "safe_to_reboot", "vm_count", "reserved_bytes", "draining", "error"}


def assert_contains(actual, expected, ignored_keys=frozenset(), path="answer"):
    """Later versions may add keys."""
    if isinstance(expected, dict):
        for key in expected.keys() - ignored_keys:
            assert_contains(actual[key], expected[key], ignored_keys, f"{path}.{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, (actual_item, expected_item) in enumerate(zip(actual, expected)):
            assert_contains(actual_item, expected_item, ignored_keys, f"{path}[{index}]")
    else:
        assert actual == expected, path


def restore_backup(cluster):
    manifest = json.loads((cluster.directory / "cluster.json").read_text())
    arguments = manifest["nodes"][0]["arguments"]
    shutil.rmtree(cluster.directory / ETCD_DATA_PATH)
    run_program(["etcdctl", "snapshot", "restore", cluster.directory / BACKUP_NAME, *(
        flag for flag in arguments if flag.startswith(("--name", "--data-dir", "--initial-")))])


def assert_answers_match(cluster, expected):
    actual = read_answers(cluster)
    # The last host has restarted.
    assert_contains(actual["host list"][:-1], expected["host list"][:-1], LIVE_KEYS)
    assert_contains(actual["vm list"], expected["vm list"], {"state", "source", "destination"})
    assert {vm["state"] for vm in actual["vm list"]} == {"lost"}
    for command in ("vm history moved", "vm history drained"):
        assert_contains(actual[command], expected[command])
    assert_contains(cluster.run_json("drain", "report", 1)["attempts"],
                    expected["vm history drained"])
    for command in ("drain status 1", "drain status 2"):
        assert_contains(actual[command], expected[command], {
            "state", "hosts", "progress", "lost_vms"})
    assert [host["name"] for host in actual["drain status 1"][0]["hosts"]] == ["r0h0"]
    assert actual["drain status 2"][0]["lost_vms"] == [{"name": "migrating", "host": "r0h1"}]


@pytest.mark.parametrize("is_backup", [False, True], ids=["directory", "backup"])
@pytest.mark.parametrize("version", VERSIONS)
@run_in_namespace
def test_stored_state_opens_whole(fleet, version, is_backup):
    """The fixture names fixed ports, so it runs in a network namespace."""
    with Cluster(fleet.directory / "stored") as cluster:
        unpack_fixture(version, cluster)
        if is_backup:
            restore_backup(cluster)
        cluster.run("cluster", "restart", "etcd0")
        # The other hosts cannot prove that their predecessors on another machine are dead.
        cluster.run("cluster", "restart", FENCED_HOST)
        cluster.run("host", "fence", *UNFENCED_HOSTS)
        wait_until(lambda: cluster.run("vm", "list", expected_status=None).returncode == 0,
                   "the directory opens")
        assert_answers_match(cluster,
                             json.loads((FIXTURE_DIRECTORY / f"{version}.json").read_text()))

        for host in ("r0h0", "r1h0"):
            cluster.run("cluster", "restart", host)
        assert cluster.get_hosts()["r0h0"]["state"] == "cordoned"
        cluster.run("vm", "destroy", "moved")
        for name in ("moved", "destroyed"):
            cluster.create_vm(name, "r1h0")
        assert cluster.run_json("drain", "r1h0")["id"] > 2
        assert cluster.get_vm("moved")["host"] == FENCED_HOST

        cluster.run("cluster", "down")
        assert cluster.start(*CLUSTER_ARGUMENTS).run_json("vm", "list") == []
