"""Listening ports and reports of changed ports, with API clients as the peers."""

import signal

from harness import wait_until
from native_harness import (create_native_vm, move_vms, needs_x86_64, read_console, wait_for_output,
                            wait_for_success)

pytestmark = needs_x86_64

LISTENER = 1
OFFERED_PORT = 2
MAX_BACKLOG_PER_VM = 64


def create_server(cluster):
    create_native_vm(cluster, "server", "port-reporter")
    wait_for_output(cluster, "server", "port 1 listening")


def start_server(cluster):
    start = cluster.create_guest("start", "r0h1")
    wait_for_output(cluster, "server", f"port {OFFERED_PORT} unbound")
    return start


def connect(guest):
    return guest.call("bind", remote="server", remote_port=LISTENER)["port"]


def test_waiting_connections_are_bounded_and_survive_moves_of_both_ends(shared_cluster):
    create_server(shared_cluster)
    client = shared_cluster.create_guest("client", "r0h0")
    ports = [connect(client) for _ in range(MAX_BACKLOG_PER_VM)]
    assert client.request("bind", remote="server", remote_port=LISTENER)["error"] == "table_full"
    client.call("notify", port=ports[0])
    client.call("close", port=ports[1])
    client.call("take_pending", timeout_ms=0)
    move_vms(shared_cluster, ["server", "client"], 4)
    listener, = shared_cluster.run_json("vm", "channels", "server")
    assert (listener["state"], listener["backlog_size"]) == ("listening", MAX_BACKLOG_PER_VM)
    start_server(shared_cluster)
    expected = [f"port {OFFERED_PORT + port} accepted from 'client' port {port}" for port in ports]
    expected += ["port 3 pending", "port 4 closed"]
    wait_for_output(shared_cluster, "server", expected[-1])
    assert read_console(shared_cluster, "server").splitlines()[2:] == expected

    move_vms(shared_cluster, ["server"], 1)
    client.call("notify", port=ports[2])
    wait_for_output(shared_cluster, "server", "port 5 pending")
    assert client.call("take_pending", timeout_ms=0)["ports"] == [ports[0], *ports[2:]]


def test_guest_is_told_of_binds_closes_and_lost_peers(cluster):
    create_server(cluster)
    start = start_server(cluster)
    port = start.call("bind", remote="server", remote_port=OFFERED_PORT)["port"]
    wait_for_output(cluster, "server", "port 2 bound")
    start.call("close", port=port)
    wait_for_output(cluster, "server", "port 2 closed")
    connect(cluster.create_guest("remote", "r1h1"))
    wait_for_output(cluster, "server", "port 3 accepted from 'remote'")
    cluster.run("vm", "destroy", "start")
    wait_for_output(cluster, "server", "port 2 gone")
    cluster.kill("r1h1")
    cluster.run("host", "fence", "r1h1")
    wait_for_output(cluster, "server", "port 3 gone")


def test_exit_closes_accepted_and_waiting_connections(shared_cluster):
    create_server(shared_cluster)
    client = shared_cluster.create_guest("exit", "r0h1")
    ports = [connect(client), connect(client)]
    start_server(shared_cluster)
    wait_for_success(shared_cluster, "server")
    wait_until(lambda: all(client.call("get_port", port=port)["state"] == "unbound"
                           for port in ports), "both connections are closed")
    reply = client.request("bind", remote="server", remote_port=LISTENER)
    assert reply["error"] == "port_not_offered"


def test_unknown_name_delays_no_other_peer_while_the_directory_is_down(cluster):
    create_server(cluster)
    start = start_server(cluster)
    port = start.call("bind", remote="server", remote_port=OFFERED_PORT)["port"]
    # An open stream of calls resolves each name only once.
    assert start.request("bind", remote="server", remote_port=99)["error"] == "port_not_offered"
    console = cluster.spawn("vm", "console", "server")
    while console.stdout.readline() != "port 2 bound\n":
        assert console.poll() is None
    cluster.send_signal("etcd0", signal.SIGSTOP)
    connect(start)
    start.call("notify", port=port)
    assert console.stdout.readline() == "port 2 pending\n"
    cluster.send_signal("etcd0", signal.SIGCONT)
    assert console.stdout.readline() == "port 3 accepted from 'start' port 2\n"
