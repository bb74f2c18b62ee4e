"""Drains in a fleet that has hosts of the previous release."""

import pytest

from drain_harness import (FAST, SLOW, create_full_vm, finish_drain, get_counts, select_endpoint,
                           start_drain, wait_for_report)
from harness import Cluster, wait_until
from upgrade_harness import needs_release, run_released, upgrade_host

pytestmark = needs_release


@pytest.fixture
def old_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        run_released(cluster, "cluster", "up", "--racks", 2, "--hosts-per-rack", 2,
                     "--directory-members", 1)
        yield cluster


def select_host(cluster, host, directory):
    return select_endpoint(cluster, cluster.get_addresses(host)["api_address"], directory)


@pytest.mark.parametrize("has_plan", [True, False])
def test_loss_of_a_vm_from_an_old_host_outlasts_its_uncordon(old_cluster, tmp_path, has_plan):
    cluster = old_cluster
    for host in ("r1h0", "r1h1"):
        upgrade_host(cluster, host)
    client = select_host(cluster, "r1h1", tmp_path)
    cluster.create_vm("web", "r0h0")
    create_full_vm(cluster, "slow", "r0h1")
    wait_for_report(cluster, "r0h0", 1)
    cluster.run("host", "cordon", "r1h1", *([] if has_plan else ["r1h0"]))
    drain = start_drain(cluster, "--rack", 0, *SLOW, *client)
    cluster.run("host", "uncordon", "r1h0")
    wait_until(lambda: cluster.get_hosts()["r0h0"]["safe_to_reboot"], "r0h0 is drained")
    upgrade_host(cluster, "r0h0")
    cluster.run("host", "uncordon", "r0h0", *client)
    cluster.run("cluster", "restart", "r1h0")
    cluster.run("drain", "update", *FAST, *client)

    result = finish_drain(drain, 1)
    assert result["lost_vms"] == [{"name": "web", "host": "r1h0"}]
    assert get_counts(result) == (1, 0, 1)


def test_second_drain_of_an_old_host_counts_only_its_own_vms(old_cluster, tmp_path_factory):
    cluster = old_cluster
    upgrade_host(cluster, "r1h1")
    client = select_host(cluster, "r1h1", tmp_path_factory.mktemp("client"))
    cluster.run("host", "cordon", "r0h1", "r1h1")
    cluster.create_vm("first", "r0h0")
    for name, host in (("second", "r0h0"), ("unrelated", "r1h0")):
        cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                    "--anti-affinity-group", "pair")
    cluster.run("drain", "r0h0", "--detach", *client)
    status = ("drain", "status", *select_host(cluster, "r1h0", tmp_path_factory.mktemp("client")))
    wait_until(lambda: cluster.run_json(*status)[0]["progress"]["moved_vm_count"] == 1,
               "r0h0 has reported the first move")
    drain = start_drain(cluster, "--rack", 0, *client)
    cluster.run("host", "uncordon", "r1h1")

    assert get_counts(finish_drain(drain, 0)) == (1, 0, 0)


def test_report_of_an_old_drain_outlasts_the_upgrade(old_cluster, tmp_path):
    cluster = old_cluster
    for host in ("r0h0", "r0h1", "r1h0"):
        cluster.create_vm(f"vm-{host}", host)
    for rack, hosts in enumerate((("r0h0", "r0h1"), ("r1h0", "r1h1"))):
        cluster.run("drain", "--rack", rack, *select_host(cluster, "r1h1", tmp_path))
        for host in hosts:
            upgrade_host(cluster, host)
        cluster.run("host", "uncordon", "--rack", rack, *select_host(cluster, "r1h1", tmp_path))

    assert "2/2 VMs moved" in cluster.run("drain", "report", 1).stdout
    assert "3/3 VMs moved" in cluster.run("drain", "report", 2).stdout


def test_old_host_plans_and_follows_the_drain_of_a_new_host_with_many_vms(old_cluster, tmp_path):
    cluster = old_cluster
    upgrade_host(cluster, "r0h0")
    client = select_host(cluster, "r1h0", tmp_path)
    vm_count = 12
    for index in range(vm_count):
        cluster.run("vm", "create", f"vm{index:060}", "--host", "r0h0", "--memory", "1MiB",
                    *(["--anti-affinity-group", f"group{index}"] if index % 2 else []))

    def plan_drain():
        return cluster.run_json("drain", "r0h0", "--dry-run", *client)

    wait_until(lambda: len(plan_drain()["moves"]) == vm_count, "the old host plans every VM")
    assert plan_drain()["total_bytes"] == vm_count << 20
    assert get_counts(cluster.run_json("drain", "r0h0", *client)) == (vm_count, 0, 0)
