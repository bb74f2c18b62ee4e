"""A native guest streams writes while it moves over a slow link, in a network namespace."""

import os
import sys
import time

from harness import Cluster, run_program
from known_issues import assert_promise, expect_violation
from native_harness import create_native_vm, needs_x86_64, read_console, wait_for_output
from test_path_faults import NAMESPACE_COMMAND

SINK_COUNT = 32
OBSERVATION_SECONDS = 55


def limit_rates(cluster, rates_by_host):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, (host, rate) in enumerate(rates_by_host.items(), 1):
        port = cluster.get_addresses(host)["peer_address"].rsplit(":", 1)[1]
        commands += [f"class add dev lo parent 1: classid 1:{index} htb rate {rate} burst 128k",
                     f"qdisc add dev lo parent 1:{index} bfifo limit 512k",
                     f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff "
                     f"flowid 1:{index}"]
    run_program(["tc", "-batch", "-"], input_text="\n".join(commands) + "\n")


def print_waits_during_move(directory):
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_program(["ip", "link", "set", "lo", "up", "mtu", 9000])
    with Cluster(directory) as cluster:
        cluster.start("--racks", 2, "--hosts-per-rack", 2, "--directory-members", 1)
        for index in range(SINK_COUNT):
            create_native_vm(cluster, f"sink{index}", "write-streamer", "sink", host="r1h0")
        create_native_vm(cluster, "listener", "write-streamer", "listener", host="r1h1")
        create_native_vm(cluster, "writer", "write-streamer", "writer", SINK_COUNT, memory="8MiB")
        wait_for_output(cluster, "listener", "listening")
        limit_rates(cluster, {"r0h1": "100mbit", "r1h0": "200mbit"})
        # The writer outruns the link to its sinks, so its send logs fill.
        time.sleep(2)
        earlier_output = read_console(cluster, "listener")
        migration = cluster.spawn("migrate", "writer", "--to", "r0h1")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while (migration.poll() is None and time.monotonic() < deadline
               and read_console(cluster, "listener") == earlier_output):
            time.sleep(0.2)
        print(read_console(cluster, "listener").removeprefix(earlier_output), end="")


@needs_x86_64
@expect_violation("A native guest that streams writes to many peers while it moves over a slow "
                  "link can hold its calls to a quiet peer for almost a second.")
def test_streaming_guest_delays_no_notification_of_a_quiet_peer(tmp_path):
    waits = run_program([*NAMESPACE_COMMAND, sys.executable, __file__, tmp_path]).stdout
    assert_promise(waits == "", f"the listener {waits}")


if __name__ == "__main__" and os.getpid() == 1:
    print_waits_during_move(*sys.argv[1:])
