"""A patch night on a deployment whose faults the operator must find without being told."""

import collections
import os
import sys
import time

import pytest

from deployment_harness import Deployment, run_commands
from harness import MEBIBYTE, fill_memory, open_channel, read_memory, run_program, wait_until
from prometheus_harness import Prometheus
from test_path_faults import NAMESPACE_COMMAND

SPARE_HOSTS = ("birch", "cedar", "maple")
VM_MEBIBYTES = 24
SLOW_BYTES_PER_SECOND = 2 * MEBIBYTE


def find_blackholed_link(prometheus):
    alert = prometheus.wait_for_alert("CutoverSendStalled")
    return alert["instance"], alert["peer_host"]


def find_slow_destination(fleet):
    """Return the first transfer that `drain status` has shown alone for 3 s."""
    first_times = collections.defaultdict(time.monotonic)

    def find_lone_transfer():
        [drain] = fleet.run_json("drain", "status")
        transfers = [transfer for host in drain["hosts"] for transfer in host["transfers"]]
        if len(transfers) == 1 and time.monotonic() - first_times[transfers[0]["destination"]] > 3:
            return transfers[0]
        return None

    return wait_until(find_lone_transfer, "one destination lags")


def run_patch_night(directory, cause, slow_host, sender_host, receiver_host):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    # Each spare host has room for one of the three large VMs.
    fleet = Deployment(directory, {"alder": (0, "96 MiB"),
                                   **dict.fromkeys(SPARE_HOSTS, (1, "32 MiB"))})
    if cause == "destination":
        with (fleet.directory / f"{slow_host}.toml").open("a") as config:
            config.write(f'[migration]\nbandwidth = "{SLOW_BYTES_PER_SECOND} B/s"\n')
        fleet.restart_host(slow_host)
    else:
        run_commands(f"tc qdisc add dev {slow_host} root tbf rate {SLOW_BYTES_PER_SECOND}bps "
                     "burst 16k limit 256k")
    prometheus = Prometheus(fleet.spawn, fleet.directory, fleet.get_hosts().values())
    web, disk = fleet.create_guest("web", sender_host), fleet.create_guest("disk", receiver_host)
    web_port, disk_port = open_channel(web, "web", disk, "disk")
    contents = {name: fill_memory(fleet.create_guest(name, "alder", f"{VM_MEBIBYTES}MiB"),
                                  VM_MEBIBYTES) for name in ("db0", "db1", "db2")}
    rule = f"from {fleet.addresses[sender_host]} to {fleet.addresses[receiver_host]} blackhole"
    run_commands(f"ip -6 rule add {rule}")
    web.send("notify", port=web_port)

    fleet.run("drain", "--rack", 0, "--detach")
    transfer = find_slow_destination(fleet)
    status_text = fleet.run("drain", "status").stdout
    print(status_text)
    assert (transfer["destination"], transfer["bottleneck"]) == (slow_host, cause)
    assert 0 < transfer["bytes_per_second"] < 2 * SLOW_BYTES_PER_SECOND
    assert f"{slow_host} at " in status_text
    assert find_blackholed_link(prometheus) == (sender_host, receiver_host)
    assert {fleet.get_hosts()[name]["state"] for name in SPARE_HOSTS} == {"ready"}

    run_commands(f"ip -6 rule delete {rule}")
    assert web.receive()["ok"] and disk.call("take_pending")["ports"] == [disk_port]
    fleet.run("drain", "--rack", 0)
    fleet.restart_host("alder")
    fleet.run("host", "uncordon", "--rack", 0)
    for name, expected in contents.items():
        assert read_memory(fleet.open_guest(name), len(expected)) == expected
    wait_until(lambda: not prometheus.query_values('ALERTS{severity="critical"}'), "alerts end")

    report = fleet.run("drain", "report", 1).stdout
    print(report)
    assert report.partition("Slowest destinations:\n")[2].splitlines()[1].split()[:2] == [
        slow_host, cause]


@pytest.mark.parametrize("faults", ["path cedar birch maple", "destination birch maple cedar"])
def test_alerts_and_drain_status_find_a_blackholed_link_and_a_slow_destination(tmp_path, faults):
    command = [*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path, *faults.split()]
    print(run_program(command).stdout)


if __name__ == "__main__" and os.getpid() == 1:
    run_patch_night(*sys.argv[1:])
