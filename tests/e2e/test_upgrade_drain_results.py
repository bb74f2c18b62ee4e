"""What a completed drain of a release's hosts shows later. `./dev test upgrade` runs it."""

import signal

import pytest

from known_issues import assert_promise, expect_violation
from test_upgrade import RACKS, pytestmark
from test_upgrade_drains import old_cluster, select_host, upgrade_host

__all__ = ["old_cluster", "pytestmark"]


def test_report_of_an_old_drain_outlasts_the_upgrade(old_cluster, tmp_path):
    cluster = old_cluster
    for host in ("r0h0", "r0h1", "r1h0"):
        cluster.create_vm(f"vm-{host}", host)
    for rack, hosts in enumerate(RACKS):
        cluster.run("drain", "--rack", rack, *select_host(cluster, "r1h1", tmp_path))
        for host in hosts:
            upgrade_host(cluster, host)
        cluster.run("host", "uncordon", "--rack", rack, *select_host(cluster, "r1h1", tmp_path))

    assert "2/2 VMs moved" in cluster.run("drain", "report", 1).stdout
    assert "3/3 VMs moved" in cluster.run("drain", "report", 2).stdout


@pytest.mark.parametrize("old_cluster", ["0.5.0"], indirect=True)
@expect_violation("A repeated `drain` waits for a drained host that is off, until it starts or is "
                  "fenced, unless that host has version 0.6.0 and exited on SIGTERM.")
def test_repeated_drain_ignores_a_drained_host_that_is_off(old_cluster, tmp_path):
    cluster = old_cluster
    upgrade_host(cluster, "r1h1")
    client = select_host(cluster, "r1h1", tmp_path)
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "--rack", 0, *client)
    cluster.send_signal("r0h0", signal.SIGTERM)
    cluster.wait_for_exit("r0h0")

    result = cluster.run("drain", "--rack", 0, "--deadline", "5s", *client, expected_status=None)
    assert_promise(result.returncode == 0, result.stderr)
