"""Commands and starting daemons after a restore that has erased recent records."""

import json
import re
import shutil
import signal

from harness import CUTOVERD, TIMEOUT_SECONDS, fill_memory, wait_until
from restore_harness import poll_until
from test_directory_recovery import run_etcdctl

# Longer than the 8 s for which a starting daemon waits after a restore.
RECOVERY_SECONDS = 10


def back_up_etcd(cluster, backup_directory):
    cluster.send_signal("etcd0", signal.SIGSTOP)
    shutil.copytree(cluster.get_node_directory("etcd0") / "data", backup_directory / "data")
    cluster.send_signal("etcd0", signal.SIGCONT)


def restore_etcd(cluster, backup_directory):
    cluster.kill("etcd0")
    shutil.rmtree(cluster.get_node_directory("etcd0") / "data")
    shutil.move(backup_directory / "data", cluster.get_node_directory("etcd0"))
    cluster.run("cluster", "restart", "etcd0")


def list_vms(cluster):
    """Wait until the list is complete."""
    def read_list():
        result = cluster.run("vm", "list", "--json", expected_status=None)
        return result.returncode == 0 and result.stdout

    vms = json.loads(wait_until(read_list, "every host has reported"))
    return sorted((vm["name"], vm["host"], vm["state"]) for vm in vms)


def fence_host(cluster, host):
    wait_until(lambda: cluster.run("host", "fence", host, expected_status=None).returncode == 0,
               f"{host} is fenced")


def wait_for_refusal(daemon, expected_text):
    for line in daemon.stderr:
        assert '"serving"' not in line, "the duplicate daemon has registered"
        if expected_text in line:
            return
    raise AssertionError(f"the daemon exited before it logged {expected_text!r}")


def test_move_is_recorded_although_its_intent_was_erased(cluster, tmp_path):
    cluster.limit_bandwidth("r0h0", "512KiB/s")
    fill_memory(cluster.create_guest("web", "r0h0", "4MiB"), 4)
    back_up_etcd(cluster, tmp_path)
    migrate = cluster.spawn("migrate", "web", "--to", "r0h1", "--json")
    wait_until(lambda: cluster.get_hosts()["r0h1"]["reserved_bytes"], "the pre-copy has begun")
    restore_etcd(cluster, tmp_path)

    assert migrate.wait(TIMEOUT_SECONDS) == 0
    result, vm = json.load(migrate.stdout), cluster.get_vm("web")
    assert (result["host"], result["epoch"]) == (vm["host"], vm["epoch"]) == ("r0h1", 2)
    assert [row["outcome"] for row in cluster.run_json("vm", "history", "web")] == ["completed"]


def test_destroy_needs_an_id_while_a_vm_has_a_namesake(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    back_up_etcd(cluster, tmp_path)
    cluster.run("vm", "destroy", "web")
    cluster.create_vm("web", "r0h1")
    restore_etcd(cluster, tmp_path)
    wait_until(lambda: len(list_vms(cluster)) == 2, "r0h1 has repaired its VM's record")
    cluster.run("vm", "destroy", "web", expected_status=1)

    cluster.run("cluster", "restart", "r0h0")
    refusal = cluster.run("vm", "destroy", "web", expected_status=1).stderr
    lost_id = re.search(r"id (\w+) lost on host r0h0", refusal)[1]
    for arguments in (("web", "--id", "xyz"), ("web", "--id", 0), ("disk", "--id", lost_id)):
        cluster.run("vm", "destroy", *arguments, expected_status=2)
    cluster.run("vm", "destroy", "web", "--id", lost_id)
    assert list_vms(cluster) == [("web", "r0h1", "running")]
    assert cluster.get_vm("web")["host"] == "r0h1"
    cluster.run("vm", "destroy", "web")


def test_fence_just_after_a_restore_shows_no_moved_vm_as_lost(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    back_up_etcd(cluster, tmp_path)
    cluster.run("migrate", "web", "--to", "r0h1")
    cluster.kill("r0h0")
    restore_etcd(cluster, tmp_path)
    fence_host(cluster, "r0h0")
    assert list_vms(cluster) == [("web", "r0h1", "running")]


def test_fence_that_waits_across_a_restore_shows_no_moved_vm_as_lost(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    back_up_etcd(cluster, tmp_path)
    cluster.run("migrate", "web", "--to", "r0h1")
    cluster.kill("r0h0")
    # The pause keeps the VM's host from reporting before the fence.
    cluster.send_signal("r0h1", signal.SIGSTOP)
    cluster.send_signal("etcd0", signal.SIGSTOP)
    fence = cluster.spawn("host", "fence", "r0h0")
    restore_etcd(cluster, tmp_path)

    if fence.wait(TIMEOUT_SECONDS) != 0:
        fence_host(cluster, "r0h0")
    assert cluster.get_vm("web")["state"] == "unknown"
    cluster.send_signal("r0h1", signal.SIGCONT)
    assert list_vms(cluster) == [("web", "r0h1", "running")]


def test_fence_that_began_before_a_restore_shows_no_moved_vm_as_lost(cluster, tmp_path):
    cluster.create_vm("web", "r0h0")
    back_up_etcd(cluster, tmp_path)
    cluster.run("migrate", "web", "--to", "r0h1")
    # The fence of a paused host waits for an answer to its challenge.
    cluster.send_signal("r0h0", signal.SIGSTOP)
    fence = cluster.spawn("host", "fence", "r0h0")
    wait_until(lambda: run_etcdctl(cluster, "etcd0", "get", "/cutover/challenges/r0h0").stdout,
               "the fence has challenged r0h0")
    cluster.send_signal("r0h1", signal.SIGSTOP)
    restore_etcd(cluster, tmp_path)

    fence.wait(TIMEOUT_SECONDS)
    cluster.kill("r0h0")
    fence_host(cluster, "r0h0")
    assert cluster.get_vm("web")["state"] == "unknown"
    cluster.send_signal("r0h1", signal.SIGCONT)
    assert list_vms(cluster) == [("web", "r0h1", "running")]


def start_duplicate_after_backup(cluster, tmp_path):
    """Return a refused second daemon of r0h0, and its arguments."""
    back_up_etcd(cluster, tmp_path)
    cluster.run("cluster", "restart", "r0h0")
    cluster.create_vm("web", "r0h0")
    arguments = ("--config", cluster.get_node_directory("r0h0") / "config.toml")
    early_daemon = cluster.spawn(*arguments, program=CUTOVERD)
    wait_for_refusal(early_daemon, "is registered as incarnation")
    return early_daemon, arguments


def test_duplicate_daemons_do_not_fence_a_paused_host_that_others_restore(cluster, tmp_path):
    early_daemon, arguments = start_duplicate_after_backup(cluster, tmp_path)
    cluster.send_signal("r0h0", signal.SIGSTOP)
    restore_etcd(cluster, tmp_path)

    late_daemon = cluster.spawn(*arguments, program=CUTOVERD)
    # The rest of the reason depends on whether another host has restored the record.
    wait_for_refusal(late_daemon, "incarnation")
    assert not poll_until(lambda: cluster.run("vm", "list", expected_status=None).returncode == 0,
                          RECOVERY_SECONDS)
    cluster.send_signal("r0h0", signal.SIGCONT)
    assert list_vms(cluster) == [("web", "r0h0", "running")]
    for daemon in (early_daemon, late_daemon):
        assert daemon.poll() is None
        daemon.kill()
        assert '"serving"' not in daemon.stderr.read()


def test_duplicate_daemons_do_not_fence_a_host_whose_record_was_erased(cluster, tmp_path):
    early_daemon, arguments = start_duplicate_after_backup(cluster, tmp_path)
    # The pause keeps the host, and those that know it, from restoring its record.
    hosts = cluster.get_hosts()
    for host in hosts:
        cluster.send_signal(host, signal.SIGSTOP)
    restore_etcd(cluster, tmp_path)

    for daemon in (early_daemon, cluster.spawn(*arguments, program=CUTOVERD)):
        wait_for_refusal(daemon, "a restored directory has no record")
    for host in hosts:
        cluster.send_signal(host, signal.SIGCONT)
    wait_until(lambda: list_vms(cluster) == [("web", "r0h0", "running")], "web is repaired")


def test_daemon_that_starts_during_the_outage_waits_for_the_repair(cluster, tmp_path):
    back_up_etcd(cluster, tmp_path)
    cluster.kill("r0h0")
    cluster.send_signal("etcd0", signal.SIGSTOP)
    daemon = cluster.spawn("--config", cluster.get_node_directory("r0h0") / "config.toml",
                           program=CUTOVERD)
    wait_for_refusal(daemon, "waiting to register")
    restore_etcd(cluster, tmp_path)
    wait_for_refusal(daemon, "may have been restored")
