"""What commands and peers see when a host is killed, paused, restarted or fenced."""

import json
import signal

from harness import TIMEOUT_SECONDS, fill_memory, open_channel, read_memory, wait_until
from test_drain_answers import EtcdRelay


def create_pair(cluster):
    """Return sessions of web on r0h0 and disk on r1h0, and the two ports of their channel."""
    web, disk = cluster.create_guest("web", "r0h0", "4MiB"), cluster.create_guest("disk", "r1h0")
    return web, disk, *open_channel(web, "web", disk, "disk")


def start_slow_migration(cluster):
    """Return the session and memory of web, and a `migrate` to r0h1 that is in its pre-copy."""
    cluster.limit_bandwidth("r0h0", "1MiB/s")
    web = cluster.create_guest("web", "r0h0", "4MiB")
    contents = fill_memory(web, 4)
    migrate = cluster.spawn("migrate", "web", "--to", "r0h1", "--json")
    wait_until(lambda: cluster.get_vm("web")["state"] == "migrating", "web is migrating")
    return web, contents, migrate


def test_fenced_host_loses_its_vms_and_peers_see_it(cluster):
    web, disk, _, disk_port = create_pair(cluster)
    ref = disk.call("grant", remote="web", page=0, writable=True)["ref"]
    web.call("map", remote="disk", ref=ref)
    cluster.kill("r0h0")
    host = cluster.get_hosts()["r0h0"]
    assert (host["state"], host["safe_to_reboot"]) == ("unreachable", False)
    assert "r0h0" in cluster.run("migrate", "web", expected_status=1).stderr

    disk.send("notify", port=disk_port)
    web.send("get_port", port=1)
    assert not disk.has_reply(0.5) and not web.has_reply(0)
    assert cluster.get_vm("web")["state"] != "lost"

    cluster.run("host", "fence", "r0h0")
    assert cluster.get_hosts()["r0h0"]["state"] == "fenced"
    assert cluster.get_vm("web")["state"] == "lost"
    assert web.receive()["error"] == "vm_lost" and web.close() == 1
    assert disk.receive()["error"] == "outcome_unknown"
    assert disk.call("get_port", port=disk_port)["state"] == "unbound"
    disk.call("revoke", ref=ref)

    assert "lost" in cluster.run("migrate", "web", expected_status=1).stderr
    assert "lost" in cluster.run("guest", "web", expected_status=1).stderr
    cluster.run("vm", "destroy", "web")
    cluster.create_vm("web", "r0h1")


def test_restarted_host_fences_its_predecessor_and_an_idle_peer_notices(cluster):
    _, disk, _, disk_port = create_pair(cluster)
    incarnation = cluster.get_hosts()["r0h0"]["incarnation"]
    cluster.run("cluster", "restart", "r0h0")
    host = cluster.get_hosts()["r0h0"]
    assert (host["state"], host["vm_count"]) == ("ready", 0) and host["incarnation"] > incarnation
    assert [vm["state"] for vm in cluster.run_json("vm", "list")] == ["running", "lost"]
    wait_until(lambda: disk.call("get_port", port=disk_port)["state"] == "unbound",
               "the peer's port is unbound")
    cluster.run("migrate", "disk", "--to", "r0h0")


def test_calls_wait_for_a_paused_host(cluster):
    web, disk, web_port, disk_port = create_pair(cluster)
    cluster.send_signal("r0h0", signal.SIGSTOP)
    late_web = cluster.open_guest("web")
    for session in (web, late_web):
        session.send("allocate_port", remote="disk")
    disk.send("notify", port=disk_port)
    assert [host["state"] for host in cluster.get_hosts().values()] == [
        "unreachable", "ready", "ready", "ready"]
    assert not any(session.has_reply(0) for session in (web, late_web, disk))

    cluster.send_signal("r0h0", signal.SIGCONT)
    assert {web.receive()["port"], late_web.receive()["port"]} == {web_port + 1, web_port + 2}
    assert disk.receive()["ok"]
    assert web.call("get_port", port=web_port + 3)["state"] == "free"
    assert web.call("take_pending")["ports"] == [web_port]


def test_host_that_learns_of_its_fence_exits(cluster):
    cluster.create_vm("web", "r0h0")
    cluster.send_signal("r0h0", signal.SIGSTOP)
    cluster.run("host", "fence", "r0h0")
    cluster.send_signal("r0h0", signal.SIGCONT)
    cluster.wait_for_exit("r0h0")
    assert "fenced" in json.loads(cluster.read_log("r0h0").splitlines()[-1])["message"]
    assert cluster.get_vm("web")["state"] == "lost"


def test_migrate_reports_a_destination_that_dies(cluster):
    web, contents, migrate = start_slow_migration(cluster)
    assert "already migrating" in cluster.run("migrate", "web", expected_status=1).stderr
    cluster.kill("r0h1")
    assert migrate.wait(TIMEOUT_SECONDS) == 1
    assert json.load(migrate.stdout)["attempt"]["outcome"] == "aborted"
    vm = cluster.get_vm("web")
    assert (vm["host"], vm["epoch"], vm["state"]) == ("r0h0", 3, "running")
    assert read_memory(web, len(contents)) == contents


def test_migrate_reports_a_source_that_dies(cluster):
    _, _, migrate = start_slow_migration(cluster)
    cluster.kill("r0h0")
    assert migrate.wait(TIMEOUT_SECONDS) == 1
    # The result is definite only once the destination has recorded the abort, at epoch 3.
    if output := migrate.stdout.read():
        assert (json.loads(output)["moved"], cluster.get_vm("web")["epoch"]) == (False, 3)
    else:
        assert "not yet known" in migrate.stderr.read()
    assert cluster.get_vm("web")["state"] in ("suspended", "running")
    cluster.run("host", "fence", "r0h0")
    wait_until(lambda: cluster.get_vm("web")["state"] == "lost", "web is lost")
    assert cluster.get_hosts()["r0h1"]["reserved_bytes"] == 0


def test_migrate_has_no_result_while_a_live_destination_cannot_record_one(cluster):
    relay = EtcdRelay(cluster, "r0h1")
    _, _, migrate = start_slow_migration(cluster)
    relay.is_open.clear()
    try:
        cluster.kill("r0h0")
        assert migrate.wait(TIMEOUT_SECONDS) == 1
    finally:
        relay.is_open.set()
    assert migrate.stdout.read() == "" and "not yet known" in migrate.stderr.read()


def test_migrate_has_no_result_while_nobody_can_record_one(cluster):
    _, _, migrate = start_slow_migration(cluster)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for host in ("r0h0", "r0h1"):
            cluster.send_signal(host, signal_number)
    assert migrate.wait(TIMEOUT_SECONDS) == 1
    # Until a fence, hosts that refuse connections may still complete the attempt.
    assert migrate.stdout.read() == "" and "not yet known" in migrate.stderr.read()


def test_migration_outlives_its_command(cluster):
    web, contents, migrate = start_slow_migration(cluster)
    migrate.kill()
    wait_until(lambda: cluster.get_vm("web")["host"] == "r0h1", "web has moved")
    assert read_memory(web, len(contents)) == contents


def test_only_require_peers_is_stopped_by_an_unreachable_peer(cluster):
    web, disk, web_port, disk_port = create_pair(cluster)
    cluster.run("migrate", "web", "--to", "r1h1", "--require-peers")
    cluster.send_signal("r1h0", signal.SIGSTOP)
    refused = cluster.run("migrate", "web", "--to", "r0h1", "--require-peers", expected_status=1)
    assert "r1h0" in refused.stderr
    cluster.run("migrate", "web", "--to", "r0h1")

    cluster.send_signal("r1h0", signal.SIGCONT)
    disk.call("notify", port=disk_port)
    assert web.call("take_pending")["ports"] == [web_port]


def test_guests_run_on_while_etcd_is_down(cluster):
    web, disk, web_port, disk_port = create_pair(cluster)
    # The session of web last saw it on r0h0, and must find it without the directory.
    for destination in ("r0h1", "r1h1"):
        cluster.run("migrate", "web", "--to", destination)
    cluster.kill("etcd0")

    late_disk = cluster.open_guest("disk")
    late_disk.call("notify", port=disk_port)
    assert web.call("take_pending")["ports"] == [web_port]
    open_channel(web, "web", disk, "disk")
    commands = [cluster.spawn(*arguments) for arguments in (("vm", "list"), ("migrate", "web"))]
    for command in commands:
        assert command.wait(TIMEOUT_SECONDS) == 1
        assert "directory" in command.stderr.read()

    cluster.run("cluster", "restart", "etcd0")
    cluster.run("migrate", "web", "--to", "r0h0")
    disk.call("notify", port=disk_port)
    assert web.call("take_pending")["ports"] == [web_port]


def test_commands_fail_clearly_when_no_host_is_up(cluster):
    for host in cluster.get_hosts():
        cluster.kill(host)
    for arguments in (("host", "list"), ("guest", "web"), ("migrate", "web")):
        assert "no host of cluster" in cluster.run(*arguments, expected_status=1).stderr
