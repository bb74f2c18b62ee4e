"""Paths that silently drop packets. Each test runs in a network namespace of its own."""

import os
import re
import sys
import time

import pytest

from harness import Cluster, fill_memory, open_channel, read_memory, run_program

NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc",
                     "--kill-child"]


def drop_packets(cluster, port_fields, max_length):
    """Drop the hosts' packets above `max_length` bytes, to (dport) or from (sport) a listener."""
    ports = ", ".join(cluster.get_addresses(host)["peer_address"].rsplit(":", 1)[1]
                      for host in cluster.get_hosts())
    rules = "\n".join(f"meta l4proto {{ tcp, udp }} th {field} {{ {ports} }} "
                      f"meta length > {max_length} drop" for field in port_fields)
    run_program(["nft", "-f", "-"], input_text=(
        f"table ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}"))


def list_retransmission_counts():
    """Return the consecutive timeouts of each open TCP connection that has data in flight."""
    text = run_program(["ss", "-Htno", "state", "established"]).stdout
    return [int(count) for count in re.findall(r"timer:\(on,[^,]*,(\d+)\)", text)]


def check_black_hole(cluster, mtu, *port_fields):
    drop_packets(cluster, port_fields, mtu)
    web, disk = cluster.create_guest("web", "r0h0", "4MiB"), cluster.create_guest("disk", "r0h1")
    contents = fill_memory(web, 4)
    ref = web.call("grant", remote="disk", page=0, writable=True)["ref"]
    handle = disk.call("map", remote="web", ref=ref)["handle"]
    cluster.run("migrate", "web", "--to", "r0h2")
    disk.call("write_grant", handle=handle, offset=0, hex="cd" * 4096)
    assert read_memory(web, len(contents)) == b"\xcd" * 4096 + contents[4096:]


def check_mtu_decrease(cluster):
    # Each 32 MiB of a VM opens a further page connection.
    first = cluster.create_guest("first", "r0h0", "256MiB")
    web = cluster.create_guest("web", "r0h0", "4MiB")
    fill_memory(first, 8)
    contents = fill_memory(web, 4)
    cluster.run("migrate", "first", "--to", "r0h2")
    drop_packets(cluster, ["dport", "sport"], 1000)
    result = cluster.run("migrate", "web", "--to", "r0h2", expected_status=1)
    assert "page connection" in result.stdout + result.stderr
    cluster.run("migrate", "web", "--to", "r0h2")
    assert read_memory(web, len(contents)) == contents


def check_small_mtu_channel(cluster):
    drop_packets(cluster, ["sport"], 800)
    open_channel(cluster.create_guest("web", "r0h0"), "web",
                 cluster.create_guest("disk", "r0h1"), "disk")


def check_partition(cluster):
    web, disk = cluster.create_guest("web", "r0h0"), cluster.create_guest("disk", "r0h1")
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    drop_packets(cluster, ["dport", "sport"], 0)
    disk.send("notify", port=disk_port)
    assert not disk.has_reply(7)
    # No connection is left to wait for the kernel's retransmission timeout of seconds.
    assert max(list_retransmission_counts(), default=0) < 4
    run_program(["nft", "flush", "ruleset"])
    start_time = time.monotonic()
    assert disk.receive()["ok"]
    print(f"recovered after {time.monotonic() - start_time:.3f} s")
    assert web.call("take_pending")["ports"] == [web_port]


def run_in_namespace(directory, transport, check, *arguments):
    command = [*NAMESPACE_COMMAND, sys.executable, __file__, directory, transport, check.__name__]
    print(run_program([*command, *arguments]).stdout)


@pytest.mark.parametrize("transport, mtu, port_fields", [
    ("udp", 1400, ["dport", "sport"]), ("udp", 1400, ["sport"]), ("udp", 1000, ["dport", "sport"]),
    ("tcp", 1400, ["dport", "sport"]), ("udp", 576, ["dport", "sport"])])
def test_channels_and_pages_cross_a_path_mtu_black_hole(tmp_path, transport, mtu, port_fields):
    run_in_namespace(tmp_path, transport, check_black_hole, mtu, *port_fields)


def test_decrease_of_the_path_mtu_fails_only_one_attempt(tmp_path):
    run_in_namespace(tmp_path, "udp", check_mtu_decrease)


def test_tcp_channel_opens_although_the_path_drops_the_servers_first_flight(tmp_path):
    run_in_namespace(tmp_path, "tcp", check_small_mtu_channel)


def test_tcp_channel_replaces_a_connection_that_a_partition_has_stalled(tmp_path):
    run_in_namespace(tmp_path, "tcp", check_partition)


def run_check(directory, transport, check_name, *arguments):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_program(["ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1])
    with Cluster(directory) as cluster:
        cluster.start("--racks", 1, "--hosts-per-rack", 3, "--directory-members", 1)
        hosts = list(cluster.get_hosts()) if transport != "udp" else []
        # A host refuses to start while another one runs with a different transport.
        for host in hosts:
            cluster.kill(host)
        for host in hosts:
            config = cluster.get_node_directory(host) / "config.toml"
            text, count = re.subn(r"(?m)^transport = .*", f'transport = "{transport}"',
                                  config.read_text())
            assert count == 1
            config.write_text(text)
            cluster.run("cluster", "restart", host)
        globals()[check_name](cluster, *arguments)


if __name__ == "__main__" and os.getpid() == 1:
    run_check(*sys.argv[1:])
