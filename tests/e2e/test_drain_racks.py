"""A drain of a rack does not succeed for a host that has joined the rack since its start."""

import pytest

from drain_harness import start_drain
from harness import TIMEOUT_SECONDS, wait_until


def test_drain_fails_if_a_host_has_joined_its_rack(api, cluster):
    cluster.kill("r0h1")
    for command in ("fence", "remove"):
        cluster.run("host", command, "r0h1")
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "--rack", 1)
    drain = start_drain(cluster, "--rack", 0)
    with api.Client(cluster.directory) as client:
        drain_id = client.start_drain(racks=[0])
        cluster.run("cluster", "restart", "r0h1")
        assert drain.wait(TIMEOUT_SECONDS) == 1
        assert "r0h1 joined rack 0" in drain.stderr.read()
        with pytest.raises(api.CutoverError, match="r0h1 joined rack 0"):
            list(client.watch_drain(drain_id))

    cluster.run("host", "uncordon", "--rack", 1)
    cluster.run("drain", "--rack", 0)
    assert cluster.get_vm("web")["host"].startswith("r1")


def test_drain_fails_if_a_removed_member_has_joined_its_rack_again(api, cluster):
    cluster.kill("r0h1")
    cluster.run("host", "fence", "r0h1")
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "--rack", 1)
    drain = start_drain(cluster, "--rack", 0)
    with api.Client(cluster.directory) as client:
        drain_id = client.start_drain(racks=[0])
        cluster.run("host", "remove", "r0h1")
        cluster.run("cluster", "restart", "r0h1")
        assert drain.wait(TIMEOUT_SECONDS) == 1
        assert cluster.get_vm("web")["host"] == "r0h1"
        with pytest.raises(api.CutoverError, match="r0h1 of rack 0 is not cordoned"):
            list(client.watch_drain(drain_id))


def test_drain_of_a_rack_completes_while_the_directory_recovers(api, start_cluster):
    cluster = start_cluster("--racks", "2", "--hosts-per-rack", "2", "--directory-members", "1")
    cluster.create_vm("web", "r0h0")
    cluster.run("host", "cordon", "--rack", 1)
    drain = start_drain(cluster, "--rack", 0)
    with api.Client(cluster.directory) as client:
        drain_id = client.start_drain(racks=[0])
        cluster.kill("r1h1")
        cluster.run("cluster", "restart", "etcd0")
        wait_until(lambda: "r1h1" in cluster.run("vm", "list", expected_status=None).stderr,
                   "the directory waits for r1h1")
        cluster.run("host", "uncordon", "r1h0")
        assert drain.wait(TIMEOUT_SECONDS) == 0, drain.stderr.read()
        *_, status = client.watch_drain(drain_id)
    assert status.state == api.DrainState.COMPLETED
