"""A rollout beside an operator's drains and retired hosts, and its own drain when it stops."""

import json

from drain_harness import SLOW, create_full_vm, wait_for_migration
from harness import TIMEOUT_SECONDS, Cluster, wait_until

ROLLOUT = ("rollout", "start", "--canary", 0)


def test_restart_of_a_patched_host_ends_the_drain_in_progress(cluster: Cluster) -> None:
    cluster.limit_bandwidth("r1h0", "64KiB/s")
    create_full_vm(cluster, "web", "r1h0")
    command = cluster.spawn("rollout", "start", "r0h0", "r0h1", "r1h0", "--soak", 0, "--json")
    wait_for_migration(cluster, "web")
    hosts = cluster.run_json("rollout", "status")["hosts"]
    patched_host = next(host["name"] for host in hosts if host["state"] == "patched")
    cluster.run("cluster", "restart", patched_host)

    output, message = command.communicate(timeout=TIMEOUT_SECONDS)
    assert (command.returncode, json.loads(output)["state"]) == (1, "stopped")
    assert f"{patched_host} failed: it restarted again" in message
    wait_until(lambda: cluster.run_json("drain", "list")[-1]["state"] == "cancelled",
               "the drain of r1h0 is cancelled")
    assert cluster.get_vm("web")["host"] == "r1h0"


def test_drained_host_stays_cordoned_and_a_removed_host_is_no_member(cluster: Cluster) -> None:
    cluster.create_vm("web", "r0h1")
    cluster.run("drain", "r0h1")
    old_incarnation = cluster.get_hosts()["r0h1"]["incarnation"]
    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")
    cluster.run("host", "remove", "r0h0")

    status = cluster.run_json(*ROLLOUT, "--rack", 0)
    assert [(host["name"], host["state"]) for host in status["hosts"]] == [("r0h1", "patched")]
    host = cluster.get_hosts()["r0h1"]
    assert host["cordoned"] and host["incarnation"] > old_incarnation


def test_host_of_an_expired_drain_is_patched_once_that_is_cancelled(cluster: Cluster) -> None:
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0", "--deadline", "1s", *SLOW, expected_status=1)
    command = cluster.spawn(*ROLLOUT, "r0h0")
    assert any("in other drains" in line for line in command.stderr)
    cluster.run("drain", "cancel", 1)

    assert command.wait(TIMEOUT_SECONDS) == 0
    assert cluster.get_vm("web")["host"] != "r0h0" and cluster.get_hosts()["r0h0"]["cordoned"]
