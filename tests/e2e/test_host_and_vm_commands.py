"""`host`, `vm` and `migrate` on a healthy cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MEBIBYTE, fill_memory, is_running, read_memory, wait_until


def test_host_list_describes_each_host(shared_cluster):
    shared_cluster.create_vm("web", "r0h1")
    hosts = shared_cluster.get_hosts()
    assert list(hosts) == ["r0h0", "r0h1", "r1h0", "r1h1"]
    for name, host in hosts.items():
        assert (host["rack"], host["state"]) == (int(name[1]), "ready")
        assert host["vm_count"] == (name == "r0h1")
        assert host["safe_to_reboot"] is False
        assert host["pid"] == shared_cluster.get_pid(name) and is_running(host["pid"])
        assert host["metrics_url"] == shared_cluster.get_addresses(name)["metrics_url"]
        assert host["version"]
    assert "r1h1" in shared_cluster.run("host", "list").stdout
    selected = shared_cluster.run_json("host", "list", "--rack", 1, "r0h1")
    assert [host["name"] for host in selected] == ["r0h1", "r1h0", "r1h1"]


def test_cordoned_host_takes_no_vm_and_is_safe_only_when_empty(shared_cluster):
    shared_cluster.create_vm("web", "r0h0")
    shared_cluster.run("host", "cordon", "r0h0", "r0h1")
    hosts = shared_cluster.get_hosts()
    assert [hosts[name]["state"] for name in hosts] == ["cordoned", "cordoned", "ready", "ready"]
    assert [hosts[name]["safe_to_reboot"] for name in hosts] == [False, True, False, False]

    refused = shared_cluster.run("vm", "create", "db", "--host", "r0h1", "--memory", "1MiB",
                                 expected_status=1)
    assert "cordoned" in refused.stderr
    assert "cordoned" in shared_cluster.run("migrate", "web", "--to", "r0h1",
                                            expected_status=1).stderr
    assert shared_cluster.run_json("migrate", "web")["host"] in ("r1h0", "r1h1")

    shared_cluster.run("host", "uncordon", "r0h1")
    shared_cluster.run("migrate", "web", "--to", "r0h1")


def test_fence_is_refused_while_the_host_answers(shared_cluster):
    assert "still answers" in shared_cluster.run("host", "fence", "r0h0", expected_status=1).stderr
    assert shared_cluster.get_hosts()["r0h0"]["state"] == "ready"


def test_vm_life_cycle(shared_cluster):
    assert shared_cluster.run_json("vm", "list") == []
    created = shared_cluster.run_json("vm", "create", "web", "--host", "r0h0", "--memory", "2 MB")
    assert created == {"name": "web", "host": "r0h0", "epoch": 1, "state": "running",
                       "memory_bytes": 489 * 4096}
    shared_cluster.create_vm("list", "r1h0")
    assert shared_cluster.run_json("vm", "list") == [shared_cluster.get_vm("list"), created]
    assert "web" in shared_cluster.run("vm", "create", "web", "--host", "r1h1", "--memory", "1MiB",
                                       expected_status=2).stderr

    shared_cluster.run("vm", "destroy", "web")
    shared_cluster.run("vm", "show", "web", expected_status=2)
    shared_cluster.create_vm("web", "r1h1")
    assert shared_cluster.get_vm("web")["host"] == "r1h1"


def test_new_vm_holds_no_bytes_of_a_destroyed_one(shared_cluster):
    fill_memory(shared_cluster.create_guest("web", "r0h0"), 1)
    shared_cluster.run("vm", "destroy", "web")
    assert read_memory(shared_cluster.create_guest("web", "r0h0"), MEBIBYTE) == bytes(MEBIBYTE)


def test_migrate_moves_memory_and_records_history(shared_cluster):
    guest = shared_cluster.create_guest("web", "r0h0", "4MiB")
    contents = fill_memory(guest, 3)
    for destination, epoch in (("r1h0", 2), ("r0h0", 4)):
        result = shared_cluster.run_json("migrate", "web", "--to", destination)
        assert (result["moved"], result["host"], result["epoch"]) == (True, destination, epoch)
        assert result["attempt"]["end_unix_ms"] > 0
        vm = shared_cluster.get_vm("web")
        assert (vm["host"], vm["epoch"], vm["state"]) == (destination, epoch, "running")
        assert read_memory(guest, 4 * MEBIBYTE) == contents + bytes(MEBIBYTE)

    wait_until(lambda: len(shared_cluster.run_json("vm", "history", "web")) == 2,
               "both attempts are in the history")
    first, second = shared_cluster.run_json("vm", "history", "web")
    assert (first["source"], first["destination"]) == ("r0h0", "r1h0")
    assert first["outcome"] == second["outcome"] == "completed"
    assert (second["destination_epoch"], second["abort_epoch"]) == (4, 5)
    assert second["wire_bytes"] >= len(contents) and second["phases_ms"]["precopy"] > 0
    assert "completed" in shared_cluster.run("vm", "history", "web").stdout


def test_migrate_exits_with_1_if_the_vm_stays(shared_cluster):
    shared_cluster.create_vm("web", "r0h0")
    result = shared_cluster.run_json("migrate", "web", "--to", "r0h0", expected_status=1)
    assert (result["moved"], result["host"]) == (False, "r0h0")
    shared_cluster.run("host", "cordon", "r0h1", "r1h0", "r1h1")
    assert "cannot move" in shared_cluster.run("migrate", "web", expected_status=1).stderr
    assert shared_cluster.get_vm("web")["state"] == "running"


def test_concurrent_migrations_of_one_vm_each_report_a_result(shared_cluster):
    shared_cluster.create_vm("web", "r0h0", "4KiB")

    def migrate(_):
        result = shared_cluster.run("migrate", "web", "--json", expected_status=None)
        assert result.returncode in (0, 1), result.stderr
        assert json.loads(result.stdout)["moved"] == (result.returncode == 0)
        return result.returncode

    with ThreadPoolExecutor(4) as executor:
        assert 0 in list(executor.map(migrate, range(100)))


def test_admission_respects_capacity_and_anti_affinity(shared_cluster):
    shared_cluster.run("vm", "create", "huge", "--host", "r0h0", "--memory", "512GiB",
                       expected_status=1)
    for name, host in (("db0", "r0h0"), ("db1", "r0h1")):
        shared_cluster.run("vm", "create", name, "--host", host, "--memory", "1MiB",
                           "--anti-affinity-group", "db")
    assert "db" in shared_cluster.run("migrate", "db0", "--to", "r0h1", expected_status=1).stderr


@pytest.mark.parametrize("command, expected_message", [
    ("vm create new --host nowhere --memory 1MiB", "nowhere"),
    ("vm create ../new --host r0h0 --memory 1MiB", "../new"),
    (f"vm create {'n' * 64} --host r0h0 --memory 1MiB", "63"),
    ("vm create new --host r0h0 --memory lots", "--memory"),
    ("vm create new --host r0h0 --memory 0", "--memory"),
    ("vm create new --host r0h0 --memory=-1MiB", "--memory"),
    ("vm create new --host r0h0 --memory 999TiB", "--memory"),
    ("vm create new --host r0h0 --memory 1MiB --pool a/b", "a/b"),
    ("vm show nothing", "nothing"),
    ("vm destroy nothing", "nothing"),
    ("vm history nothing", "nothing"),
    ("guest nothing", "nothing"),
    ("migrate nothing", "nothing"),
    ("migrate web --to nowhere", "nowhere"),
    ("host cordon r0h0 nowhere", "nowhere"),
    ("host list nowhere", "nowhere"),
    ("host uncordon nowhere", "nowhere"),
    ("host fence nowhere", "nowhere"),
])
def test_bad_input_exits_with_2_and_changes_nothing(shared_cluster, command, expected_message):
    shared_cluster.create_vm("web", "r0h0")
    result = shared_cluster.run(*command.split(), expected_status=2)
    assert result.stdout == "" and expected_message in result.stderr
    assert [vm["name"] for vm in shared_cluster.run_json("vm", "list")] == ["web"]
    assert {host["state"] for host in shared_cluster.get_hosts().values()} == {"ready"}


def test_vm_list_filters_by_host_rack_and_state(shared_cluster):
    for host in ("r0h0", "r0h1", "r1h0"):
        shared_cluster.create_vm(f"vm-{host}", host)

    def list_hosts(*options):
        return [vm["host"] for vm in shared_cluster.run_json("vm", "list", *options)]

    assert list_hosts("--rack", 0) == ["r0h0", "r0h1"]
    assert list_hosts("--host", "r0h1", "--rack", 1, "--state", "running") == ["r0h1", "r1h0"]
    assert list_hosts("--rack", 0, "--state", "lost") == []
    for command in (("vm", "list"), ("host", "list"), ("host", "cordon")):
        assert "rack 7" in shared_cluster.run(*command, "--rack", 7, expected_status=2).stderr


def test_small_memory_size_needs_a_unit(shared_cluster):
    command = ("vm", "create", "web", "--host", "r0h0", "--memory")
    for space in ("", " ", "\u00a0", "\u202f"):
        assert "2048MiB" in shared_cluster.run(*command, f"2048{space}", expected_status=2).stderr
    assert shared_cluster.run_json("vm", "create", "disk", "--host", "r0h0", "--memory",
                                   "2\u00a0MiB")["memory_bytes"] == 2 << 20
    assert shared_cluster.run_json(*command, "2048B")["memory_bytes"] == 4096


def test_vm_channels_shows_each_port_and_its_other_end_after_a_move(shared_cluster):
    web, disk = (shared_cluster.create_guest(name, "r0h0") for name in ("web", "disk"))
    bound_port, unbound_port = (web.call("allocate_port", remote="disk")["port"] for _ in range(2))
    remote_port = disk.call("bind", remote="web", remote_port=bound_port)["port"]
    disk.call("notify", port=remote_port)
    web.call("mask", port=unbound_port)
    shared_cluster.run("migrate", "web", "--to", "r1h0")

    remote = {"remote": "disk", "remote_host": "r0h0"}
    assert shared_cluster.run_json("vm", "channels", "web") == [
        {"port": bound_port, "state": "bound", "remote_port": remote_port, "pending": True,
         "masked": False, **remote},
        {"port": unbound_port, "state": "unbound", "remote_port": None, "pending": False,
         "masked": True, **remote}]
