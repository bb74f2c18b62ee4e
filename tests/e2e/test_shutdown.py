"""Nothing undoes a SIGTERM: the host admits no VM, empties itself, reports that and exits."""

import fcntl
import os
import signal
import subprocess

import pytest

from drain_harness import FAST, SLOW, create_full_vm, get_counts, get_drain
from harness import CUTOVERD, TIMEOUT_SECONDS, wait_until


def stop_host(cluster, host):
    cluster.send_signal(host, signal.SIGTERM)
    cluster.wait_for_exit(host)


def test_cancel_and_uncordon_do_not_return_a_stopping_host_to_service(cluster):
    cluster.run("host", "cordon", "--rack", 1)
    for host in ("r0h0", "r0h1"):
        cluster.create_vm(f"vm-{host}", host)
    cluster.run("drain", "--rack", 0, "--detach")
    cluster.send_signal("r0h0", signal.SIGTERM)
    wait_until(lambda: "asked to stop" in get_drain(cluster)["hosts"][0]["detail"],
               "r0h0 has reported the signal")

    assert cluster.run_json("drain", "cancel") == {"ids": [1], "stopping_hosts": ["r0h0"]}
    wait_until(lambda: len(cluster.run_json("drain", "list")) == 2, "r0h0 has a new drain")
    for command in (("drain", "cancel"), ("drain", "pause"), ("host", "uncordon", "--rack", 0),
                    ("vm", "create", "late", "--host", "r0h0", "--memory", "1MiB")):
        assert "asked to stop" in cluster.run(*command, expected_status=1).stderr

    cluster.run("host", "uncordon", "r1h0")
    cluster.wait_for_exit("r0h0")
    assert cluster.get_vm("vm-r0h0")["host"] == "r1h0"


@pytest.mark.parametrize("command", [("pause",), ("update", "--deadline", "1ms")])
def test_stopping_host_ignores_an_earlier_pause_or_deadline(cluster, command):
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("drain", "r0h0", "--detach", *SLOW)
    cluster.run("drain", *command)
    cluster.run("drain", "update", *FAST)
    stop_host(cluster, "r0h0")

    assert cluster.get_vm("web")["state"] == "running"
    assert get_counts(get_drain(cluster)) == (1, 0, 0)


def test_each_host_reports_that_it_is_drained_before_it_exits(start_cluster):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 8, "--directory-members", 1)
    hosts = [f"r0h{index}" for index in range(8)]
    # The last report and the exit are a race, so it is run many times.
    for round_index in range(3):
        for host in hosts:
            cluster.create_vm(f"vm{round_index}-{host}", host)
        cluster.run("host", "cordon", "--rack", 0)
        for host in hosts:
            cluster.send_signal(host, signal.SIGTERM)
        for host in hosts:
            cluster.wait_for_exit(host)

        assert {drain["state"] for drain in cluster.run_json("drain", "list")} == {"completed"}
        cluster.run("drain", "--rack", 0)
        for host in hosts:
            cluster.run("cluster", "restart", host)
        cluster.run("host", "uncordon", "--rack", 0)


def test_empty_host_stays_cordoned_after_sigterm(cluster):
    stop_host(cluster, "r0h0")
    cluster.run("cluster", "restart", "r0h0")
    assert cluster.get_hosts()["r0h0"]["state"] == "cordoned"


def test_empty_host_exits_without_etcd(cluster):
    cluster.kill("etcd0")
    stop_host(cluster, "r0h0")
    assert "has not confirmed the last report" in cluster.read_log("r0h0")


def test_host_exits_although_its_standard_error_is_not_read(cluster):
    read_descriptor, write_descriptor = os.pipe()
    try:
        os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
        cluster.kill("r0h0")
        config = cluster.get_node_directory("r0h0") / "config.toml"
        daemon = subprocess.Popen([CUTOVERD, "--config", config], stderr=write_descriptor)
        cluster.processes.append(daemon)
        wait_until(lambda: cluster.get_addresses("r0h0")["pid"] == daemon.pid, "r0h0 serves")
        cluster.create_vm("web", "r0h0")
        daemon.terminate()
        assert daemon.wait(TIMEOUT_SECONDS) == 0
    finally:
        os.close(read_descriptor)
        os.close(write_descriptor)
    assert cluster.get_vm("web")["state"] == "running"


def test_paused_drain_of_another_host_does_not_hold_up_its_stopping_destination(cluster):
    create_full_vm(cluster, "web", "r0h0")
    cluster.run("host", "cordon", "--rack", 1)
    cluster.run("drain", "r0h0", "--detach", *SLOW)
    wait_until(lambda: cluster.get_hosts()["r0h1"]["reserved_bytes"], "web is admitted")
    cluster.run("drain", "pause")
    stop_host(cluster, "r0h1")

    wait_until(lambda: cluster.get_vm("web")["state"] == "running", "the attempt has ended")
