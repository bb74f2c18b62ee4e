"""What cordon and drain commands report while hosts lag, pause or die."""

import contextlib
import json
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from drain_harness import finish_drain, get_counts, get_drain
from harness import TIMEOUT_SECONDS, fill_memory, wait_until
from test_directory_recovery import run_etcdctl


class EtcdRelay:
    """Restarts `host` with its etcd traffic through a relay, which holds it unless `is_open`.

    Each reply also takes `reply_delay_seconds`.
    """

    def __init__(self, cluster, host):
        (endpoint,) = json.loads((cluster.directory / "cluster.json").read_text())["etcd_endpoints"]
        self.is_open = threading.Event()
        self.is_open.set()
        self.reply_delay_seconds = 0
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, args=(listener, endpoint),
                         daemon=True).start()
        config = cluster.get_node_directory(host) / "config.toml"
        config.write_text(
            config.read_text().replace(endpoint, f"127.0.0.1:{listener.getsockname()[1]}"))
        cluster.run("cluster", "restart", host)

    def accept_connections(self, listener, endpoint):
        with contextlib.suppress(OSError):
            while True:
                pair = listener.accept()[0], socket.create_connection(endpoint.rsplit(":", 1))
                for arguments in ((*pair, False), (*pair[::-1], True)):
                    threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source, destination, is_reply):
        def send_chunk(chunk, send_time):
            time.sleep(max(0, send_time - time.monotonic()))
            self.is_open.wait()
            destination.sendall(chunk)

        with contextlib.suppress(OSError, RuntimeError):
            with ThreadPoolExecutor(1) as sender:
                while chunk := source.recv(1 << 16):
                    sender.submit(send_chunk, chunk,
                                  time.monotonic() + is_reply * self.reply_delay_seconds)
            destination.shutdown(socket.SHUT_WR)


def start_half_drain(cluster):
    """Return a waiting `drain` of r0h0 that has moved `first` to r0h1, and cannot move `second`."""
    cluster.run("host", "cordon", "--rack", 1)
    cluster.create_vm("first", "r0h0")
    for name, host in (("second", "r0h0"), ("unrelated", "r0h1")):
        cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                    "--anti-affinity-group", "pair")
    drain = cluster.spawn("drain", "r0h0", "--json")
    assert "started drain" in drain.stderr.readline()
    wait_until(lambda: get_counts(get_drain(cluster)) == (1, 1, 0), "the first VM has moved")
    wait_until(lambda: cluster.get_vm("first")["state"] == "running", "the move is recorded")
    return drain


@pytest.mark.parametrize("is_destroyed", [False, True])
def test_vm_that_is_lost_after_its_move_fails_the_drain(cluster, is_destroyed):
    drain = start_half_drain(cluster)
    cluster.kill("r0h1")
    cluster.run("host", "fence", "r0h1")
    assert get_counts(get_drain(cluster)) == (0, 1, 1)
    if is_destroyed:
        cluster.run("vm", "destroy", "first")
    cluster.run("host", "uncordon", "--rack", 1)

    result = finish_drain(drain, 1)
    assert result["lost_vms"] == [{"name": "first", "host": "r0h1"}]
    assert get_counts(result) == (1, 0, 1)
    assert "1/2 VMs moved, 1 lost" in cluster.run("drain", "status").stdout


def test_restart_of_the_source_keeps_the_total_and_the_result_is_permanent(cluster):
    drain = start_half_drain(cluster)
    cluster.run("cluster", "restart", "r0h0")
    result = finish_drain(drain, 1)
    assert result["lost_vms"] == [{"name": "second", "host": "r0h0"}]
    assert get_counts(result) == (1, 0, 1)

    assert cluster.run_json("drain", "r0h0")["id"] == 2
    cluster.run("host", "uncordon", "r0h0")
    cluster.run("cluster", "restart", "r0h1")
    assert get_drain(cluster)["lost_vms"] == result["lost_vms"]
    assert list(map(get_counts, cluster.run_json("drain", "list"))) == [(1, 0, 1), (0, 0, 0)]


def test_destroyed_and_unrelated_vms_are_no_loss_of_the_drain(cluster):
    drain = start_half_drain(cluster)
    cluster.run("vm", "destroy", "first")
    cluster.run("cluster", "restart", "r0h1")

    assert finish_drain(drain, 0)["lost_vms"] == []
    assert [vm["name"] for vm in cluster.run_json("vm", "list", "--state", "LOST")] == ["unrelated"]


def test_vm_of_a_host_that_died_before_the_drain_is_reported(cluster):
    cluster.create_vm("web", "r0h0")
    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")

    assert get_counts(cluster.run_json("drain", "r0h0", expected_status=1)) == (0, 0, 1)


def test_commands_for_a_paused_host_have_an_unknown_result(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 6, "--directory-members", 1)
    for host in ("r0h1", "r0h2", "r0h3", "r0h5"):
        cluster.create_vm(f"vm-{host}", host)
    cluster.run("host", "cordon", "--rack", 0)
    for host in ("r0h1", "r0h2", "r0h3"):
        cluster.run("drain", host, "--detach")
    cluster.run("drain", "pause", 3)
    commands = [("drain", "pause", 1), ("drain", "cancel", 2), ("drain", "cancel", 2),
                ("drain", "resume", 3), ("host", "uncordon", "r0h4"), ("host", "uncordon", "r0h4"),
                ("drain", "r0h5", "--detach")]
    paused_hosts = [f"r0h{index}" for index in range(1, 6)]
    for host in paused_hosts:
        cluster.send_signal(host, signal.SIGSTOP)

    for process in [cluster.spawn(*command) for command in commands]:
        assert (process.wait(TIMEOUT_SECONDS), process.stdout.read()) == (1, ""), process.args
        assert "the result is unknown" in process.stderr.read()
    assert get_drain(cluster)["state"] == "running"

    for host in paused_hosts:
        cluster.send_signal(host, signal.SIGCONT)
    for command in commands:
        cluster.run(*command)


def test_host_is_not_safe_to_reboot_under_a_superseded_cordon(cluster):
    relay = EtcdRelay(cluster, "r0h1")
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "r0h1")
    relay.is_open.clear()

    def get_host():
        (host,) = cluster.run_json("host", "list", "r0h1")
        metric = cluster.read_metrics("r0h1")["cutover_host_safe_to_reboot"]
        return host["state"], host["safe_to_reboot"] or metric == 1

    uncordon = cluster.spawn("host", "uncordon", "r0h1")
    wait_until(lambda: get_host()[0] == "pending", "the uncordon is recorded")
    assert not get_host()[1]
    drain = cluster.spawn("drain", "r0h1", "--detach")
    wait_until(lambda: len(cluster.run_json("drain", "list")) == 2, "the drain is recorded")
    assert not get_host()[1]
    assert not cluster.run_json("drain", "status", 2)[0]["hosts"][0]["safe_to_reboot"]
    assert 0 not in (uncordon.poll(), drain.poll())

    relay.is_open.set()
    wait_until(lambda: get_host()[1], "r0h1 is safe to reboot")
    assert "cordoned" in cluster.run("migrate", "web", "--to", "r0h1", expected_status=1).stderr


def test_host_that_reads_commands_late_admits_no_vm_once_it_is_safe_to_reboot(cluster):
    relay = EtcdRelay(cluster, "r0h1")
    cluster.create_vm("web", "r0h0")
    cluster.run("drain", "r0h1")
    key = "/cutover/directives/r0h1"
    directive = run_etcdctl(cluster, "etcd0", "get", key).stdout
    # The host reads the uncordon after both commands are recorded, and the drain 1 s later.
    relay.reply_delay_seconds = 3
    cluster.spawn("host", "uncordon", "r0h1")
    wait_until(lambda: run_etcdctl(cluster, "etcd0", "get", key).stdout != directive,
               "the uncordon is recorded")
    time.sleep(1)
    cluster.spawn("drain", "r0h1", "--detach")
    wait_until(lambda: cluster.run("drain", "status", 2, expected_status=None).returncode == 0,
               "the drain is recorded")
    relay.reply_delay_seconds = 0

    wait_until(lambda: cluster.run_json("host", "list", "r0h1")[0]["safe_to_reboot"],
               "r0h1 is safe to reboot")
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        cluster.run("migrate", "web", "--to", "r0h1", expected_status=1)
    cluster.run("cluster", "restart", "r0h1")
    assert cluster.get_vm("web")["state"] == "running"


def test_cordon_holds_when_it_returns_whichever_etcd_member_is_paused(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 8)
    cluster.create_vm("web", "r0h0")
    # Each host chooses its member at random.
    hosts = [f"r0h{index}" for index in range(1, 8)]
    cluster.send_signal("etcd0", signal.SIGSTOP)
    cluster.run("host", "cordon", *hosts)

    for host in hosts:
        assert "cordoned" in cluster.run("migrate", "web", "--to", host, expected_status=1).stderr


def test_deadline_is_checked_by_the_dry_run_and_status_and_renewed_by_resume(cluster):
    fill_memory(cluster.create_guest("web", "r0h0", "8MiB"), 8)
    slow_drain = ("drain", "r0h0", "--bandwidth", "64KiB/s")
    wait_until(lambda: cluster.run_json(*slow_drain, "--dry-run")["moves"], "web is reported")
    plan = cluster.run_json(*slow_drain, "--dry-run", "--deadline", "1m", expected_status=1)
    assert (plan["fits"], plan["will_miss_deadline"], plan["blockers"]) == (False, True, [])
    assert cluster.run_json(*slow_drain, "--dry-run", "--deadline", "1h")["fits"]

    cluster.run(*slow_drain, "--deadline", "1s", expected_status=1)
    resume_unix_ms = time.time() * 1000
    cluster.run("drain", "resume")
    deadline_unix_ms = get_drain(cluster)["settings"]["deadline_unix_ms"]
    assert resume_unix_ms < deadline_unix_ms <= time.time() * 1000 + 1000

    cluster.run("drain", "resume", "--deadline", "1m")
    wait_until(lambda: "host r0h0 will miss the deadline" in cluster.run("drain", "status").stdout,
               "the status warns of the deadline")
    cluster.run("drain", "update", "--deadline", "24h")
    drain = get_drain(cluster)
    assert not drain["will_miss_deadline"] and drain["hosts"][0]["bytes_per_second"] > 0


def test_removed_host_leaves_lists_and_racks_and_its_vms_stay_lost(cluster):
    cluster.create_vm("web", "r0h0")
    assert "not fenced" in cluster.run("host", "remove", "r0h0", expected_status=1).stderr
    cluster.kill("r0h0")
    cluster.run("host", "fence", "r0h0")
    cluster.run("host", "remove", "r0h0")

    assert list(cluster.get_hosts()) == ["r0h1", "r1h0", "r1h1"]
    assert [host["name"] for host in cluster.run_json("drain", "--rack", 0)["hosts"]] == ["r0h1"]
    cluster.run("host", "cordon", "r0h0", expected_status=2)
    assert cluster.get_vm("web")["state"] == "lost"

    cluster.run("cluster", "restart", "r0h0")
    assert cluster.get_hosts()["r0h0"]["state"] == "ready"
    assert cluster.get_vm("web")["state"] == "lost"
