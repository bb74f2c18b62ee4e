"""Placement among hosts that are registered and do not answer."""

import signal

import pytest


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_only_live_hosts_count_as_capacity(start_cluster, signal_number):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 5, "--directory-members", 1)
    for index in range(4):
        cluster.create_vm(f"web{index}", "r0h0")
    # The live destination has the least free memory.
    cluster.create_vm("resident", "r0h1", "64MiB")
    for host in set(cluster.get_hosts()) - {"r0h0", "r0h1"}:
        cluster.send_signal(host, signal_number)

    cluster.run("host", "cordon", "r0h1")
    plan = cluster.run_json("drain", "r0h0", "--dry-run", expected_status=1)
    assert not plan["fits"]
    assert "8 unreachable" in plan["blockers"][0]["reason"]
    assert "8 unreachable" in cluster.run("migrate", "web0", expected_status=1).stderr

    cluster.run("host", "uncordon", "r0h1")
    plan = cluster.run_json("drain", "r0h0", "--dry-run")
    assert [move["destination"] for move in plan["moves"]] == ["r0h1"] * 4
    cluster.run("migrate", "web0")
    cluster.run("drain", "r0h0")
    (drain,) = cluster.run_json("drain", "status")
    assert drain["progress"]["moved_vm_count"] == 3
    assert drain["progress"]["failed_attempt_count"] == 0
