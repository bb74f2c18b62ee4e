"""A VM's attributes in a fleet that has hosts of the previous release."""

from drain_harness import create_full_vm, wait_for_migration
from harness import Cluster, wait_until
from upgrade_harness import needs_release, run_released, upgrade_host


@needs_release
def test_attributes_survive_a_host_of_the_previous_release(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        run_released(cluster, "cluster", "up", "--racks", 1, "--hosts-per-rack", 3,
                     "--directory-members", 1)
        for host in ("r0h0", "r0h2"):
            upgrade_host(cluster, host)
        cluster.limit_bandwidth("r0h0", "2MiB/s")
        create_full_vm(cluster, "web", "r0h0")
        cluster.run("vm", "update", "web", "--label", "before=1")
        move = cluster.spawn("migrate", "web", "--to", "r0h1")
        wait_for_migration(cluster, "web")
        cluster.run("vm", "update", "web", "--label", "during=2")
        assert move.wait() == 0
        result = cluster.run("vm", "update", "web", "--priority", 1, expected_status=1)
        assert "before 0.7.0" in result.stderr
        cluster.run("migrate", "web", "--to", "r0h2")
        vm = cluster.run_json("vm", "update", "web", "--label", "after=3")
        assert vm["labels"] == {"before": "1", "during": "2", "after": "3"}


@needs_release
def test_placement_finds_the_one_upgraded_host(api, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        run_released(cluster, "cluster", "up", "--racks", 1, "--hosts-per-rack", 6,
                     "--directory-members", 1)
        upgrade_host(cluster, "r0h3")
        with api.Client(cluster.directory) as client:
            for rebalance in (client.rebalance, lambda: cluster.run("rebalance")):
                for index in range(2):
                    vm = cluster.run_json("vm", "create", f"web{index}", "--memory", "1MiB",
                                          "--label", "tier=1")
                    assert vm["host"] == "r0h3"
                wait_until(lambda: client.rebalance(dry_run=True).moves, "the VMs are published")
                rebalance()
                assert client.get_vm("web0").host != client.get_vm("web1").host
                for index in range(2):
                    client.destroy_vm(f"web{index}")
