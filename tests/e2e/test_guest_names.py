"""A guest call that names a VM reaches the VM that has the name, even while etcd is silent."""

import contextlib
import signal

from harness import open_channel


@contextlib.contextmanager
def pause_node(cluster, node):
    cluster.send_signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.send_signal(node, signal.SIGCONT)


def test_reused_name_does_not_resolve_to_the_destroyed_vm(shared_cluster):
    web = shared_cluster.create_guest("web", "r0h0")
    # The host learns of a destruction within about a second, so one round could miss the bug.
    for _ in range(3):
        shared_cluster.create_vm("disk", "r0h1")
        web.call("allocate_port", remote="disk")
        shared_cluster.run("vm", "destroy", "disk")
        disk = shared_cluster.create_guest("disk", "r1h0")
        with pause_node(shared_cluster, "etcd0"):
            web.send("allocate_port", remote="disk")
            assert not web.has_reply(0.5)
        disk.call("bind", remote="web", remote_port=web.receive()["port"])
        shared_cluster.run("vm", "destroy", "disk")


def test_name_of_a_peer_that_has_moved_resolves_without_etcd(cluster):
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r0h1")
    open_channel(web, "web", disk, "disk")
    cluster.run("migrate", "disk", "--to", "r1h0")
    disk.call("get_port", port=1)
    with pause_node(cluster, "etcd0"):
        open_channel(web, "web", disk, "disk")
        web.call("allocate_port", remote="web")
