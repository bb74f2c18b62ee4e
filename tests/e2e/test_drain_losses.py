"""Whoever waits for a drain hears of each of its losses."""

import signal

from drain_harness import SLOW, create_full_vm, get_drain, wait_for_migration
from harness import wait_until


def test_only_a_waiting_operator_ends_the_report_of_a_loss(api, cluster, tmp_path):
    cluster.run("certificate", "issue", "reader", "dashboard", "--output", tmp_path / "reader")
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0", "--detach", *SLOW)
    wait_for_migration(cluster, "web")
    cluster.run("cluster", "restart", "r0h0")
    with api.Client(tmp_path / "reader") as reader:
        *_, drain = reader.watch_drain(1)
        assert [vm.name for vm in drain.lost_vms] == ["web"]
    # A client that dies before it has handled the result.
    with api.Client(cluster.directory) as operator:
        assert next(operator.watch_drain(1)).lost_vms
    cluster.run("drain", "list")
    assert get_drain(cluster)["lost_vms"]
    assert cluster.run_json("drain", "r0h0", "--detach") == {"id": 1, "was_joined": True}

    assert cluster.run_json("drain", "r0h0", expected_status=1)["lost_vms"]
    assert cluster.run_json("drain", "r0h0")["id"] == 2


def test_losses_of_a_cancelled_drain_are_final(cluster):
    create_full_vm(cluster, "web", "r0h0")
    create_full_vm(cluster, "slow", "r0h1")
    cluster.run("host", "cordon", "r1h1")
    cluster.run("drain", "--rack", 0, "--detach", *SLOW)
    wait_until(lambda: cluster.get_hosts()["r1h0"]["reserved_bytes"] == 16 << 20,
               "the destination has admitted both VMs")
    # Until the destination continues, nobody knows whether web survives its source.
    cluster.send_signal("r0h0", signal.SIGSTOP)
    cluster.send_signal("r1h0", signal.SIGSTOP)
    cluster.kill("r0h0")
    cluster.run("cluster", "restart", "r0h0")
    cluster.run("drain", "cancel")
    first = get_drain(cluster)
    cluster.send_signal("r1h0", signal.SIGCONT)

    wait_until(lambda: cluster.get_vm("web")["state"] == "lost", "web is lost")
    last = get_drain(cluster)
    assert last["state"] == "cancelled"
    assert first["state"] != "cancelled" or first["lost_vms"] == last["lost_vms"]
