"""How hosts spell, choose and compare their addresses. Each test has network namespaces."""

import importlib
import os
import sys

from deployment_harness import ROUTER_ADDRESS, Deployment, run_commands
from harness import CUTOVERD, open_channel, run_program, wait_until
from test_path_faults import NAMESPACE_COMMAND

HOSTS = ("alder", "birch")


def replace_text(path, replacements):
    text = path.read_text()
    for old, new in replacements.items():
        assert old in text
        text = text.replace(old, new)
    path.write_text(text)


def stop_host(fleet, host):
    fleet.daemons[host].kill()
    fleet.daemons[host].wait()


def check_removed_source_address(fleet):
    for host, address in fleet.addresses.items():
        # The kernel prefers the new address as the source, since the advertised one is deprecated.
        run_commands(f"ip -n {host} address add {address}2/64 dev uplink",
                     f"ip -n {host} address change {address}/64 dev uplink preferred_lft 0")
    web, disk = fleet.create_guest("web", "alder"), fleet.create_guest("disk", "birch")
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    for host, address in fleet.addresses.items():
        run_commands(f"ip -n {host} address delete {address}2/64 dev uplink")
    disk.call("notify", port=disk_port)
    assert web.call("take_pending")["ports"] == [web_port]


def check_address_spelling(fleet, library_directory):
    spellings = {fleet.addresses["alder"]: "FD00:0001:0:0:0:0:0:2"}
    stop_host(fleet, "alder")
    replace_text(fleet.directory / "alder.toml", {**spellings, ROUTER_ADDRESS: "fd00:0::0001"})
    replace_text(fleet.directory / "client.toml",
                 {**spellings, f', "[{fleet.addresses["birch"]}]:7401"': ""})
    fleet.start_host("alder")
    fleet.create_guest("web", "alder").call("write_memory", address=0, hex="01")
    sys.path.insert(0, library_directory)
    with importlib.import_module("cutover_client").Client(fleet.directory) as client:
        assert [vm.name for vm in client.list_vms()] == ["web"]


def check_ip_versions(fleet):
    for host in HOSTS:
        stop_host(fleet, host)
    for index, host in enumerate(HOSTS):
        run_commands(f"ip address add 10.{index}.0.1/24 dev {host}",
                     f"ip -n {host} address add 10.{index}.0.2/24 dev uplink",
                     f"ip -n {host} route add default via 10.{index}.0.1")
    run_commands("sysctl -qw net.ipv4.ip_forward=1")
    address = fleet.addresses["alder"]
    replace_text(fleet.directory / "alder.toml", {
        '"[::]:7400"': '"10.0.0.2:7400"', f'advertise_host = "{address}"': ""})
    fleet.start_host("alder")
    daemon = fleet.start_program("birch", "ip", "netns", "exec", "birch", CUTOVERD,
                                 "--config", "birch.toml")
    wait_until(lambda: daemon.poll() is not None or '"serving"' in fleet.read_log("birch"),
               "birch has checked the fleet")
    assert daemon.poll() == 2
    assert "listen.peer of host alder is 10.0.0.2:7400" in fleet.read_log("birch")


def run_in_namespace(directory, check, *arguments):
    run_program([*NAMESPACE_COMMAND, sys.executable, __file__, directory, check.__name__,
                 *arguments])


def test_channels_outlive_the_source_address_of_their_handshake(tmp_path):
    run_in_namespace(tmp_path, check_removed_source_address)


def test_ipv6_address_need_not_be_in_canonical_form(tmp_path, library_directory):
    run_in_namespace(tmp_path, check_address_spelling, library_directory)


def test_host_that_a_running_one_cannot_reach_is_refused(tmp_path):
    run_in_namespace(tmp_path, check_ip_versions)


def run_check(directory, check_name, *arguments):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    globals()[check_name](Deployment(directory, dict.fromkeys(HOSTS, (0, "8 MiB"))), *arguments)


if __name__ == "__main__" and os.getpid() == 1:
    run_check(*sys.argv[1:])
