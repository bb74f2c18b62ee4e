"""The fence of a dead host, after a restore from a backup that does not name its VM's owner."""

from harness import open_channel, wait_until
from known_issues import assert_promise
from partition_harness import run_in_namespace
from restore_harness import REPLY_SECONDS, move_vm, read_reply, repeat_until_success, try_command


def connect_peer(fleet):
    """Return a guest of "peer", and the port of its channel to "web"."""
    peer = fleet.open_guest("peer")
    return peer, open_channel(fleet.open_guest("web"), "web", peer, "peer")[1]


def start_fleet(fleet, *hosts):
    fleet.start_etcd()
    fleet.start_hosts("other", *hosts)
    fleet.create_vm("peer", "other")


def assert_fence_ends_vm(fleet, host, peer, port):
    repeat_until_success(fleet, "host", "fence", host)
    peer.send("notify", port=port)
    reply = read_reply(peer, REPLY_SECONDS)
    state = fleet.describe_vm("web")
    assert_promise(reply and not state.startswith("running"),
                   f"after the fence of {host}, web is {state} and the peer's notify got {reply}")


def assert_vm_ends_with_new_host(fleet, backup):
    """Kill "new", which runs "web", together with etcd. Then restore `backup` and fence "new"."""
    peer, port = connect_peer(fleet)
    fleet.kill("new")
    fleet.restore_etcd(backup)
    assert_fence_ends_vm(fleet, "new", peer, port)


@run_in_namespace
def test_fence_covers_an_incarnation_that_is_newer_than_the_backup(fleet):
    start_fleet(fleet, "patched")
    backup = fleet.save_backup()
    fleet.patch_host("patched")
    fleet.create_vm("web", "patched")
    peer, port = connect_peer(fleet)
    fleet.restore_etcd(backup)
    fleet.wait_for_vm("web", "running on patched")
    fleet.kill("patched")

    assert_fence_ends_vm(fleet, "patched", peer, port)
    assert_promise(fleet.describe_vm("web").startswith("lost"), "web is not lost")
    assert_promise(try_command(fleet, "vm", "destroy", "web"), "web cannot be destroyed")


@run_in_namespace
def test_vm_that_moved_after_the_backup_ends_with_its_host(fleet):
    start_fleet(fleet, "old", "new")
    fleet.create_vm("web", "old")
    backup = fleet.save_backup()
    move_vm(fleet, "web", "new")
    assert_vm_ends_with_new_host(fleet, backup)


@run_in_namespace
def test_vm_that_was_created_after_the_backup_ends_with_its_host(fleet):
    start_fleet(fleet, "new")
    backup = fleet.save_backup()
    fleet.create_vm("web", "new")
    assert_vm_ends_with_new_host(fleet, backup)


def erase_dead_incarnation(fleet):
    """Restore a backup with an earlier record of "patched". Return the writer of the later one."""
    start_fleet(fleet, "patched")
    backup = fleet.save_backup()
    fleet.patch_host("patched")
    key = "/cutover/hosts/patched"
    record = fleet.read_etcd_values(key)[key]
    fleet.kill("patched")
    # The test restores the record in place of a host that knows it, and so chooses the moment.
    fleet.kill("other")
    fleet.restore_etcd(backup)
    fleet.start_hosts("other")
    fleet.set_endpoints("other")
    return lambda: fleet.write_etcd_value(key, record)


@run_in_namespace
def test_fence_of_the_backups_incarnation_fails_once_a_later_one_is_known(fleet):
    write_later_record = erase_dead_incarnation(fleet)
    fence = fleet.spawn("host", "fence", "patched")
    wait_until(lambda: fleet.read_etcd_values("/cutover/challenges/"), "the fence probes")
    write_later_record()
    assert fence.wait() == 1
    repeat_until_success(fleet, "host", "fence", "patched")
    assert fleet.get_hosts()["patched"]["state"] == "fenced"
