"""The procedures of docs/directory.md: a member with a lost disk, and a lost etcd cluster."""

import json
import shutil

import pytest

from harness import open_channel, run_program, wait_until

MEMBERS = ("etcd0", "etcd1", "etcd2")


def get_flags(cluster, member):
    """Return the member's command-line flags that have a value, by name."""
    manifest = json.loads((cluster.directory / "cluster.json").read_text())
    node = next(node for node in manifest["nodes"] if node["name"] == member)
    return dict(argument.split("=", 1) for argument in node["arguments"] if "=" in argument)


def run_etcdctl(cluster, member, *arguments, expected_status=0, input_text=""):
    directory = cluster.directory
    return run_program(
        ["etcdctl", "--endpoints", get_flags(cluster, member)["--advertise-client-urls"],
         "--cacert", directory / "ca.crt", "--cert", directory / "client.crt",
         "--key", directory / "client.key", *arguments], expected_status, input_text)


def get_member_ids(cluster, member):
    listing = json.loads(run_etcdctl(cluster, member, "member", "list", "-w", "json").stdout)
    return {entry.get("name"): entry["ID"] for entry in listing["members"]}


def erase_disk(cluster, member):
    cluster.kill(member)
    shutil.rmtree(get_flags(cluster, member)["--data-dir"])


def replace_with_etcdctl(cluster, member, member_id):
    def try_command(*arguments):
        return run_etcdctl(cluster, "etcd1", *arguments, expected_status=None).returncode == 0

    # etcd refuses a change until its members have been connected for 5 s.
    wait_until(lambda: try_command("member", "remove", f"{member_id:x}"), "the member is removed")
    peer_url = get_flags(cluster, member)["--initial-advertise-peer-urls"]
    wait_until(lambda: try_command("member", "add", member, "--peer-urls", peer_url),
               "the member is added")


def restore_disks(cluster, backup, *options):
    for member in MEMBERS:
        flags = get_flags(cluster, member)
        names = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
        run_program(["etcdctl", "snapshot", "restore", backup, *options,
                     *(f"{name}={flags[name]}" for name in names)])


def restore_backup(cluster, backup, *options):
    restore_disks(cluster, backup, *options)
    for member in MEMBERS:
        cluster.run("cluster", "restart", member)


def list_locations(cluster):
    result = cluster.run("vm", "list", "--json", expected_status=None)
    vms = json.loads(result.stdout) if result.returncode == 0 else []
    return {vm["name"]: (vm["host"], vm["state"]) for vm in vms}


@pytest.mark.parametrize("uses_etcdctl", [True, False])
def test_member_with_a_lost_disk_is_replaced_and_holds_every_record(start_cluster, uses_etcdctl):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 2)
    cluster.create_vm("before", "r0h0")
    old_id = get_member_ids(cluster, "etcd0")["etcd0"]
    erase_disk(cluster, "etcd0")
    cluster.create_vm("during", "r0h0")
    cluster.run("migrate", "before", "--to", "r0h1")

    if uses_etcdctl:
        replace_with_etcdctl(cluster, "etcd0", old_id)
    cluster.run("cluster", "restart", "etcd0")
    member_ids = get_member_ids(cluster, "etcd0")
    assert set(member_ids) == set(MEMBERS) and member_ids["etcd0"] != old_id
    own_keys = run_etcdctl(cluster, "etcd0", "get", "--prefix", "/cutover/names/", "--keys-only",
                           "--consistency", "s").stdout.split()
    assert own_keys == ["/cutover/names/before", "/cutover/names/during"]

    # Every write now needs the new member's vote.
    cluster.kill("etcd1")
    cluster.run("migrate", "during", "--to", "r0h1")
    assert list_locations(cluster) == {"before": ("r0h1", "running"), "during": ("r0h1", "running")}


def test_member_with_a_lost_disk_does_not_start_without_a_majority(start_cluster):
    cluster = start_cluster("--racks", 1, "--hosts-per-rack", 1)
    erase_disk(cluster, "etcd0")
    cluster.kill("etcd1")
    assert "majority" in cluster.run("cluster", "restart", "etcd0", expected_status=1).stderr


@pytest.mark.parametrize("is_backup_empty", [False, True])
def test_hosts_repair_a_directory_that_is_restored(start_cluster, tmp_path, is_backup_empty):
    cluster = start_cluster("--racks", 2, "--hosts-per-rack", 2)
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r1h0")
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    source = cluster
    if is_backup_empty:
        source = start_cluster("--racks", 1, "--hosts-per-rack", 1, "--directory-members", 1)
        source.kill("r0h0")
        run_etcdctl(source, "etcd0", "del", "--prefix", "/cutover/")
    run_etcdctl(source, "etcd0", "snapshot", "save", tmp_path / "backup")

    cluster.run("drain", "r0h0")
    cluster.run("cluster", "restart", "r0h0")
    cluster.run("host", "uncordon", "r0h0")
    cluster.create_vm("late", "r0h0")
    locations, hosts = list_locations(cluster), cluster.get_hosts()
    for member in MEMBERS:
        erase_disk(cluster, member)
    restore_backup(cluster, tmp_path / "backup")

    wait_until(lambda: list_locations(cluster) == locations, "the VM records are repaired")
    wait_until(lambda: {name: (host["pid"], host["state"])
                        for name, host in cluster.get_hosts().items()}
               == {name: (host["pid"], "ready") for name, host in hosts.items()},
               "the host records are repaired")
    cluster.run("migrate", "web", "--to", "r0h0")
    cluster.run("drain", "--rack", 0)
    disk.call("notify", port=disk_port)
    assert web.call("take_pending")["ports"] == [web_port]
